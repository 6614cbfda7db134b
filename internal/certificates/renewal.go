package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"path/filepath"
	"sync/atomic"
)

// LoadRenewableTLS is LoadMutualTLS for a process that can outlive its certificate. Each handshake reads the files again. It uses
// the previous certificate while they are incomplete or invalid, or belong to another authority.
func LoadRenewableTLS(certificatePath string) (*tls.Config, error) {
	config, err := LoadMutualTLS(certificatePath)
	if err != nil {
		return nil, err
	} else if certificatePath, err = filepath.Abs(certificatePath); err != nil {
		return nil, err
	}
	var latest atomic.Pointer[tls.Config]
	latest.Store(config.Clone())
	loadLatest := func() *tls.Config {
		renewed, err := LoadMutualTLS(certificatePath)
		if err == nil {
			err = Verify(renewed.Certificates[0], config.RootCAs, x509.ExtKeyUsageAny)
		}
		if err != nil {
			slog.Warn("cannot load the certificate again; using the previous one", "certificate", certificatePath, "error", err)
			return latest.Load()
		}
		renewed.ClientCAs = config.ClientCAs
		latest.Store(renewed)
		return renewed
	}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return loadLatest(), nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &loadLatest().Certificates[0], nil }
	return config, nil
}

// Verify returns nil if one of authorities has issued certificate for usage, and it is valid now.
func Verify(certificate tls.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, encoded := range certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	_, err := certificate.Leaf.Verify(options)
	return err
}
