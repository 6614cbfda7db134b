package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// LoadMutualTLS returns a configuration for both clients and servers that accepts only peers with a certificate of the
// same authority. certificatePath is a NAME.crt from Issue. Its directory must also hold NAME.key and ca.crt.
func LoadMutualTLS(certificatePath string) (*tls.Config, error) {
	directory, fileName := filepath.Split(certificatePath)
	name, isCertificate := strings.CutSuffix(fileName, ".crt")
	if !isCertificate {
		return nil, fmt.Errorf("the certificate file is %q, expected a NAME.crt from 'leasefs certs'", certificatePath)
	}
	certificate, err := tls.LoadX509KeyPair(GetPaths(directory, name))
	if err != nil {
		return nil, fmt.Errorf("load certificate %q and its key: %w", certificatePath, err)
	}
	authorityPath, _ := GetPaths(directory, AuthorityName)
	encodedAuthority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load the authority of certificate %q: %w", certificatePath, err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encodedAuthority) {
		return nil, fmt.Errorf("%q holds no certificate in PEM format", authorityPath)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: authorities, ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert,
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	}, nil
}
