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
        calls:
          files: ["**/internal/vfs/*.go", "!$test"]
          deny:
            - pkg: github.com/leasefs/leasefs/internal/sqlitewal
              desc: file formats belong to packages completeness and kernelcopy
            - pkg: github.com/hanwen/go-fuse
              desc: FUSE belongs to package fusefs
        # The layers of vfs, lowest first. Each imports only what it lists.
        vfs-acl:
          files: ["**/internal/vfs/acl/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/meta$
        vfs-chunkcache:
          files: ["**/internal/vfs/chunkcache/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/chunkio$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/metrics$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-holes:
          files: ["**/internal/vfs/holes/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/quota$
        vfs-pageset:
          files: ["**/internal/vfs/pageset/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/wait$
        vfs-reclaim:
          files: ["**/internal/vfs/reclaim/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - golang.org/x/sync/errgroup$
        vfs-retention:
          files: ["**/internal/vfs/retention/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/chunkio$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-writeback:
          files: ["**/internal/vfs/writeback/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/chunkio$
            - github.com/leasefs/leasefs/internal/disk$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/chunkcache$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-dirpage:
          files: ["**/internal/vfs/dirpage/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/cespare/xxhash/v2$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/meta$
        vfs-monotonic:
          files: ["**/internal/vfs/monotonic/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/hook$
        sqlitewal:
          files: ["**/internal/sqlitewal/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
        vfs-writeowner:
          files: ["**/internal/vfs/writeowner/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/meta$
        vfs-lockrange:
          files: ["**/internal/vfs/lockrange/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-metacache:
          files: ["**/internal/vfs/metacache/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/cespare/xxhash/v2$
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/hook$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/metrics$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/dirpage$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-txn:
          files: ["**/internal/vfs/txn/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/hook$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/quota$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/vfs/reclaim$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-namespace:
          files: ["**/internal/vfs/namespace/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/hook$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/dirpage$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/wait$
            - golang.org/x/sync/errgroup$
        vfs-filereader:
          files: ["**/internal/vfs/filereader/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/chunkio$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/chunkcache$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/writeback$
        vfs-pin:
          files: ["**/internal/vfs/pin/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-subscription:
          files: ["**/internal/vfs/subscription/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/hook$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/kvproto/readlease$
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/vfs/pin$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/wait$
            - golang.org/x/sync/errgroup$
        vfs-appendlog:
          files: ["**/internal/vfs/appendlog/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/quota$
            - github.com/leasefs/leasefs/internal/vfs/filereader$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/reclaim$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/vfs/writeback$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-appendbuffer:
          files: ["**/internal/vfs/appendbuffer/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/appendlog$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/vfs/retention$
            - github.com/leasefs/leasefs/internal/vfs/subscription$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/vfs/writeback$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-kernelcopy:
          files: ["**/internal/vfs/kernelcopy/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/kernelcall$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/appendlog$
            - github.com/leasefs/leasefs/internal/vfs/filereader$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/vfs/pageset$
            - github.com/leasefs/leasefs/internal/sqlitewal$
            - github.com/leasefs/leasefs/internal/vfs/subscription$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-cacheless:
          files: ["**/internal/vfs/cacheless/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/vfs$
            - github.com/leasefs/leasefs/internal/vfs/kernelcopy$
        vfs-admission:
          files: ["**/internal/vfs/admission/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/quota$
            - github.com/leasefs/leasefs/internal/vfs/filereader$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/namespace$
            - github.com/leasefs/leasefs/internal/vfs/writeback$
        vfs-inodelock:
          files: ["**/internal/vfs/inodelock/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/chunkio$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/hook$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/metrics$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/appendbuffer$
            - github.com/leasefs/leasefs/internal/vfs/appendlog$
            - github.com/leasefs/leasefs/internal/vfs/kernelcopy$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/retention$
            - github.com/leasefs/leasefs/internal/vfs/subscription$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-filedata:
          files: ["**/internal/vfs/filedata/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/chunkio$
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/quota$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - github.com/leasefs/leasefs/internal/vfs/admission$
            - github.com/leasefs/leasefs/internal/vfs/appendbuffer$
            - github.com/leasefs/leasefs/internal/vfs/filereader$
            - github.com/leasefs/leasefs/internal/vfs/holes$
            - github.com/leasefs/leasefs/internal/vfs/inodelock$
            - github.com/leasefs/leasefs/internal/vfs/kernelcopy$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/vfs/reclaim$
            - github.com/leasefs/leasefs/internal/vfs/retention$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - github.com/leasefs/leasefs/internal/vfs/writeback$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-splitwrite:
          files: ["**/internal/vfs/splitwrite/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/alloc$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/vfs/filedata$
            - github.com/leasefs/leasefs/internal/vfs/inodelock$
            - github.com/leasefs/leasefs/internal/vfs/kernelcopy$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/subscription$
            - github.com/leasefs/leasefs/internal/wait$
        vfs-revocation:
          files: ["**/internal/vfs/revocation/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/markrequest$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/appendlog$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/txn$
            - golang.org/x/sync/errgroup$
        vfs-xattr:
          files: ["**/internal/vfs/xattr/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/completeness$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/acl$
            - golang.org/x/sys/unix$
        vfs-execution:
          files: ["**/internal/vfs/execution/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/leasefs/leasefs/internal/kv$
            - github.com/leasefs/leasefs/internal/lock$
            - github.com/leasefs/leasefs/internal/membership$
            - github.com/leasefs/leasefs/internal/meta$
            - github.com/leasefs/leasefs/internal/vfs/metacache$
            - github.com/leasefs/leasefs/internal/vfs/monotonic$
            - github.com/leasefs/leasefs/internal/wait$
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
