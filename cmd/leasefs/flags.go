package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
)

const dirFlagName = "dir"

// volumeFlags address a volume, either explicitly or by the directory of a local cluster.
type volumeFlags struct {
	directory string
	endpoints []string
	volume    string
	disk      string
	tls       *tlsFlags
}

// volumeTarget is the result of resolving volumeFlags.
type volumeTarget struct {
	Endpoints []string
	Volume    string
	TLS       *tls.Config // nil without TLS
	Disk      string      // may be empty unless it came from resolveWithDisk
	Mounts    []string    // only with --dir
}

func (t volumeTarget) getStoreConfig() kv.Config {
	return kv.Config{Endpoints: t.Endpoints, Volume: t.Volume, TLS: t.TLS}
}

// addVolumeFlags adds --dir, --endpoints, --volume, --disk and the TLS flags.
func addVolumeFlags(command *cobra.Command) *volumeFlags {
	values := &volumeFlags{tls: addTLSFlags(command)}
	addDirFlag(command, &values.directory)
	flags := command.Flags()
	flags.StringSliceVar(&values.endpoints, "endpoints", nil, "client `addresses` of the key store, as host:port,host:port,...")
	flags.StringVar(&values.volume, "volume", localcluster.VolumeName, "`name` of the volume in the key store")
	flags.StringVar(&values.disk, "disk", "", "`path` of the shared block device or disk file")
	return values
}

// addDirFlag adds --dir alone. localcluster.ReadState reads the directory.
func addDirFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, dirFlagName, "", "`directory` of a local cluster (see 'leasefs up')")
	cobra.CheckErr(command.MarkFlagDirname(dirFlagName))
}

// resolve returns the addressed volume. --endpoints and --disk override the values from --dir.
func (f *volumeFlags) resolve() (volumeTarget, error) {
	target := volumeTarget{Volume: f.volume, Disk: f.disk}
	for _, endpoint := range f.endpoints {
		target.Endpoints = append(target.Endpoints, strings.TrimSpace(endpoint))
	}
	if f.directory != "" {
		state, err := localcluster.ReadState(f.directory)
		if err != nil {
			return volumeTarget{}, err
		}
		if len(target.Endpoints) == 0 {
			if err := localcluster.CheckPortOwner(context.Background(), f.directory); err != nil {
				return volumeTarget{}, err
			}
			target.Endpoints = state.Endpoints
		}
		if target.Disk == "" {
			target.Disk = state.Disk
		}
		target.Mounts = state.ListMounts()
	}
	if len(target.Endpoints) == 0 {
		return volumeTarget{}, errors.New("no key store is given: set --endpoints, or --dir for a local cluster")
	}
	var err error
	target.TLS, err = f.tls.buildClientConfig()
	return target, err
}

// resolveWithDisk is resolve for a command that opens the disk.
func (f *volumeFlags) resolveWithDisk() (volumeTarget, error) {
	target, err := f.resolve()
	if err == nil && target.Disk == "" {
		err = errors.New("no disk is given: set --disk, or --dir for a local cluster")
	}
	return target, err
}

// tlsFlags configure mutual TLS. One certificate serves a process as both client and server.
type tlsFlags struct {
	info transport.TLSInfo
}

func addTLSFlags(command *cobra.Command) *tlsFlags {
	values := &tlsFlags{info: transport.TLSInfo{ClientCertAuth: true}}
	flags := command.Flags()
	flags.StringVar(&values.info.TrustedCAFile, "tls-ca", "", "certificate authority `file` for mutual TLS with the key store")
	flags.StringVar(&values.info.CertFile, "tls-cert", "", "certificate `file` of this process")
	flags.StringVar(&values.info.KeyFile, "tls-key", "", "private key `file` of this process")
	command.MarkFlagsRequiredTogether("tls-ca", "tls-cert", "tls-key")
	return values
}

// buildClientConfig returns nil if TLS is not configured.
func (f *tlsFlags) buildClientConfig() (*tls.Config, error) {
	return f.buildConfig(f.info.ClientConfig)
}

// buildServerConfig returns a configuration that requires a client certificate, or nil if TLS is not configured.
func (f *tlsFlags) buildServerConfig() (*tls.Config, error) {
	return f.buildConfig(f.info.ServerConfig)
}

func (f *tlsFlags) buildConfig(build func() (*tls.Config, error)) (*tls.Config, error) {
	if f.info.Empty() && f.info.TrustedCAFile == "" {
		return nil, nil
	}
	// Without an authority, crypto/tls would trust those of the system.
	if f.info.TrustedCAFile == "" || f.info.CertFile == "" || f.info.KeyFile == "" {
		return nil, fmt.Errorf("--tls-ca is %q, --tls-cert is %q and --tls-key is %q, expected three files or none", f.info.TrustedCAFile, f.info.CertFile, f.info.KeyFile)
	}
	config, err := build()
	if err != nil {
		return nil, fmt.Errorf("load --tls-ca %q, --tls-cert %q and --tls-key %q: %w", f.info.TrustedCAFile, f.info.CertFile, f.info.KeyFile, err)
	}
	return config, nil
}

// addJSONFlag adds --json. Print the result with writeJSON.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

func writeJSON[T any](output io.Writer, value T) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// sizeValue is a byte count written as 4096, 1.5GiB or 500MB.
type sizeValue int64

// addSizeFlag adds a flag that holds a byte count.
func addSizeFlag(flags *pflag.FlagSet, size *int64, name string, defaultSize int64, usage string) {
	*size = defaultSize
	flags.Var((*sizeValue)(size), name, usage)
}

func (s *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, so it would read the decimal comma of "1,5GiB" as 15 GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 4096, 500MB or 1.5GiB")
	} else if size == 0 && strings.ContainsAny(text, "123456789") { // 0 often means no limit.
		return errors.New("expected 0 or a size of at least 1 byte")
	}
	*s = sizeValue(size)
	return nil
}

func (s *sizeValue) String() string {
	if *s == 0 {
		return "0"
	}
	return strings.ReplaceAll(humanize.IBytes(uint64(*s)), " ", "")
}

func (s *sizeValue) Type() string { return "size" }

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
