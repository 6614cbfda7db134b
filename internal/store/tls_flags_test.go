package store_test

import (
	"testing"

	"github.com/leasefs/leasefs/test/harness"
)

func TestServeRefusesCertificateWithoutAuthority(t *testing.T) {
	t.Parallel()
	harness.Run(t, "store", "serve", "--name", "a", "--data-dir", t.TempDir(), "--listen-client", allocateAddress(), "--initial-cluster", "a="+allocateAddress(),
		"--tls-ca", "", "--tls-cert", "a.crt", "--tls-key", "a.key").RequireFailure(t, "expected three files or none")
}
