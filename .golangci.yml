version: "2"
run:
  build-tags: [testhooks]
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        store-clients:
          files: ["**/internal/{kv,kvproto,lock,vfs,fusefs,alloc,membership,meta,quota}/**", "!$test"]
          deny:
            - pkg: github.com/leasefs/leasefs/internal/store
              desc: a node knows the store only through its protocol, in kvproto
        protocol:
          files: ["**/internal/kvproto/**", "**/internal/store/**", "!$test"]
          deny:
            - pkg: github.com/leasefs/leasefs/internal/meta$
              desc: the store knows nothing about files
        records:
          files: ["**/internal/meta/**", "!$test"]
          deny:
            - pkg: github.com/leasefs/leasefs/internal/disk/nbdclient
              desc: disk I/O belongs to package volume
        file-operations:
          files: ["**/internal/vfs/**", "!$test"]
          deny:
            - pkg: github.com/leasefs/leasefs/internal/fusefs
              desc: vfs reaches the kernel only through its Kernel interface
            - pkg: github.com/leasefs/leasefs/internal/migrate
              desc: vfs handles only the current format
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: error-return
        - name: error-strings
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: time-equal
        - name: unreachable-code
        - name: waitgroup-by-value
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
