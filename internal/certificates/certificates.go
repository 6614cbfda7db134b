// Package certificates keeps a private certificate authority in a directory and issues the certificates for
// mutual TLS between nodes and replicas.
package certificates

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/google/renameio/v2"

	"github.com/leasefs/leasefs/internal/symlink"
)

// AuthorityName is the base name of the authority's files.
const AuthorityName = "ca"

const (
	authorityValidity = 30 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates a certificate for machines whose clock is behind.
	clockSkewAllowance = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)

// Request describes one certificate, valid for both client and server authentication.
type Request struct {
	// Hosts are host names and IP addresses. The first is the base name of the files.
	Hosts    []string
	Validity time.Duration
	// Replace permits overwriting an earlier certificate with the same name.
	Replace bool
}

// GetPaths returns the certificate file and the private key file of name.
func GetPaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}

// Issue writes a certificate and its key to directory, after creating the authority there if it has none.
func Issue(directory string, request Request) error {
	name := request.Hosts[0]
	if name == AuthorityName {
		return fmt.Errorf("the name %q is reserved for the certificate authority", name)
	}
	if request.Validity <= 0 {
		return fmt.Errorf("the validity is %s, expected a positive duration", request.Validity)
	}
	template := buildTemplate(name, request.Validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	for _, host := range request.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return fmt.Errorf("%q is neither a host name nor an IP address", host)
		}
	}
	if !request.Replace && hasFiles(directory, name) {
		return fmt.Errorf("%q already holds a certificate or key for %q; --force replaces it", directory, name)
	}
	authority, err := loadAuthority(directory)
	if err != nil {
		return fmt.Errorf("certificate authority in %q: %w", directory, err)
	}
	return writeCertificate(directory, template, &authority)
}

func hasFiles(directory, name string) bool {
	certificatePath, keyPath := GetPaths(directory, name)
	_, certificateErr := os.Lstat(certificatePath)
	_, keyErr := os.Lstat(keyPath)
	return !errors.Is(certificateErr, fs.ErrNotExist) || !errors.Is(keyErr, fs.ErrNotExist)
}

func loadAuthority(directory string) (tls.Certificate, error) {
	if !hasFiles(directory, AuthorityName) {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return tls.Certificate{}, err
		}
		template := buildTemplate(AuthorityName, authorityValidity)
		template.KeyUsage = x509.KeyUsageCertSign
		template.IsCA, template.MaxPathLenZero = true, true
		if err := writeCertificate(directory, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(GetPaths(directory, AuthorityName))
}

func buildTemplate(name string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"leasefs"}, CommonName: name},
		NotBefore:             time.Now().Add(-clockSkewAllowance),
		NotAfter:              time.Now().Add(validity),
		BasicConstraintsValid: true,
	}
}

// writeCertificate generates a key and signs template with authority, or with that key if authority is nil.
func writeCertificate(directory string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	certificatePath, keyPath := GetPaths(directory, template.Subject.CommonName)
	certificatePath, certificateErr := symlink.ResolveOutputPath(certificatePath)
	keyPath, keyErr := symlink.ResolveOutputPath(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return err
	} else if certificatePath == keyPath {
		return fmt.Errorf("the certificate and its key both resolve to %q, expected two files", keyPath)
	} else if !template.IsCA {
		if err := errors.Join(checkNotAuthorityFile(directory, certificatePath), checkNotAuthorityFile(directory, keyPath)); err != nil {
			return err
		}
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate, 0o644)
}

// checkNotAuthorityFile fails if outputPath is the certificate or the key of the authority in directory, under any name.
func checkNotAuthorityFile(directory, outputPath string) error {
	output, err := os.Stat(outputPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	certificatePath, keyPath := GetPaths(directory, AuthorityName)
	for _, path := range []string{certificatePath, keyPath} {
		if authorityFile, err := os.Stat(path); err != nil {
			return err
		} else if os.SameFile(output, authorityFile) {
			return fmt.Errorf("an output is a link to the file %q of the certificate authority; remove that link", path)
		}
	}
	return nil
}

func writePEM(path, blockType string, content []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), mode, renameio.WithTempDir(filepath.Dir(path)))
}
