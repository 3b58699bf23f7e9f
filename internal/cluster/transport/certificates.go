package transport

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// certificateSet is one immutable state of the TLS files of a credentials directory.
type certificateSet struct {
	authorities *x509.CertPool
	certificate tls.Certificate
	// signingKey is in PKCS #8.
	signingKey  []byte
	fingerprint string
}

// findSigningKey returns the path of the key from which secrets are derived. That is the TLS key until its first rotation.
func findSigningKey(directory string) string {
	path := filepath.Join(directory, signingKeyFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return filepath.Join(directory, keyFileName)
	}
	return path
}

func loadCertificates(directory string) (*certificateSet, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName))
	if err != nil {
		return nil, err
	}
	authorities, authoritiesErr := os.ReadFile(filepath.Join(directory, authorityFileName))
	signingKey, keyErr := os.ReadFile(findSigningKey(directory))
	if err := errors.Join(authoritiesErr, keyErr); err != nil {
		return nil, err
	}
	keyBlock, _ := pem.Decode(signingKey)
	if keyBlock == nil {
		return nil, fmt.Errorf("%s holds no key", signingKeyFileName)
	}
	digest := sha256.Sum256(slices.Concat(authorities, certificate.Leaf.Raw, keyBlock.Bytes))
	set := &certificateSet{x509.NewCertPool(), certificate, keyBlock.Bytes, fmt.Sprintf("%x", digest[:8])}
	if !set.authorities.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s holds no certificate", authorityFileName)
	}
	return set, nil
}

// verifyChain takes a certificate followed by its intermediates.
func (s *certificateSet) verifyChain(chain []*x509.Certificate) error {
	options := x509.VerifyOptions{DNSName: memberName, Roots: s.authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err
}

// GetFingerprint identifies the certificate, the authorities and the signing key that are in use.
func (c *Credentials) GetFingerprint() string { return c.certificates.Load().fingerprint }

// GetExpiryTime returns the end of the certificate's validity.
func (c *Credentials) GetExpiryTime() time.Time {
	return c.certificates.Load().certificate.Leaf.NotAfter
}

// ReloadCertificates uses the present files for new connections, and closes those whose peers they no longer trust. After an
// error, as while the files are being copied, nothing has changed. Calls must not overlap.
func (c *Credentials) ReloadCertificates() (isChanged bool, _ error) {
	loaded, err := loadCertificates(c.directory)
	if err != nil || loaded.fingerprint == c.GetFingerprint() {
		return false, err
	} else if !bytes.Equal(loaded.signingKey, c.certificates.Load().signingKey) {
		return false, fmt.Errorf("a restart would invalidate every token, because %s is not the previous signing key: copy that to %s", findSigningKey(c.directory), signingKeyFileName)
	}
	chain, err := x509.ParseCertificates(bytes.Join(loaded.certificate.Certificate, nil))
	if err == nil {
		err = loaded.verifyChain(chain)
	}
	if err != nil {
		return false, fmt.Errorf("verify %s with %s: %w", certificateFileName, authorityFileName, err)
	}
	c.certificates.Store(loaded)
	for binding := range c.bindings.Range {
		binding.(*clusterBinding).closeUntrusted(loaded)
	}
	return true, nil
}
