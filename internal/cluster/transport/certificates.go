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

const (
	certificateHeader = "-----BEGIN CERTIFICATE-----"
	certificateFooter = "-----END CERTIFICATE-----"
)

// certificateSet is one immutable state of the TLS files of a credentials directory.
type certificateSet struct {
	authorities *x509.CertPool
	certificate tls.Certificate
	// signingKey is the DER encoding of a private key.
	signingKey  []byte
	fingerprint string
	// expiryTime and verificationErr are the results of verifyOwnChain. Only the set with which a process starts can have an error.
	expiryTime      time.Time
	verificationErr error
}

// findSigningKey returns the path of the key from which secrets are derived. That is the TLS key until its first rotation.
func findSigningKey(directory string) string {
	path := filepath.Join(directory, signingKeyFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return filepath.Join(directory, keyFileName)
	}
	return path
}

// readSigningKey skips the other blocks of its file, such as EC PARAMETERS or a certificate, which are public.
func readSigningKey(directory string) ([]byte, error) {
	path := findSigningKey(directory)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		_, pkcs8Err := x509.ParsePKCS8PrivateKey(block.Bytes)
		_, pkcs1Err := x509.ParsePKCS1PrivateKey(block.Bytes)
		_, sec1Err := x509.ParseECPrivateKey(block.Bytes)
		if pkcs8Err == nil || pkcs1Err == nil || sec1Err == nil {
			return block.Bytes, nil
		}
	}
	return nil, fmt.Errorf("%s holds no unencrypted private key in PKCS #8, PKCS #1 or SEC 1", path)
}

// loadCertificates returns previous, which may be nil, if that is valid and the files are unchanged.
func loadCertificates(directory string, previous *certificateSet) (*certificateSet, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName))
	if err != nil {
		return nil, err
	}
	authorities, authoritiesErr := os.ReadFile(filepath.Join(directory, authorityFileName))
	signingKey, keyErr := readSigningKey(directory)
	if err := errors.Join(authoritiesErr, keyErr); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(slices.Concat(authorities, slices.Concat(certificate.Certificate...), signingKey))
	set := &certificateSet{authorities: x509.NewCertPool(), certificate: certificate, signingKey: signingKey, fingerprint: fmt.Sprintf("%x", digest[:8])}
	if previous != nil && previous.verificationErr == nil && previous.fingerprint == set.fingerprint {
		return previous, nil
	} else if !set.authorities.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s holds no certificate", authorityFileName)
	}
	set.expiryTime, set.verificationErr = set.verifyOwnChain()
	if bytes.Count(authorities, []byte(certificateHeader)) > bytes.Count(authorities, []byte(certificateFooter)) {
		set.verificationErr = fmt.Errorf("%s ends inside a certificate", authorityFileName)
	}
	return set, nil
}

// verifyOwnChain checks the certificate as both clients and servers will. It returns the time until which it passes, or after an error its own end.
func (s *certificateSet) verifyOwnChain() (expiryTime time.Time, _ error) {
	expiryTime = s.certificate.Leaf.NotAfter
	chain, err := x509.ParseCertificates(slices.Concat(s.certificate.Certificate...))
	if err != nil {
		return expiryTime, fmt.Errorf("parse %s: %w", certificateFileName, err)
	}
	// One verification with both usages would accept a certificate that has either.
	for _, role := range []struct {
		name  string
		usage x509.ExtKeyUsage
	}{{"servers", x509.ExtKeyUsageServerAuth}, {"clients", x509.ExtKeyUsageClientAuth}} {
		paths, err := s.verifyChain(chain, role.usage)
		if err != nil {
			return expiryTime, fmt.Errorf("verify %s with %s, for %s: %w", certificateFileName, authorityFileName, role.name, err)
		}
		pathEnds := make([]time.Time, len(paths))
		for i, path := range paths {
			pathEnds[i] = slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
		}
		if end := slices.MaxFunc(pathEnds, time.Time.Compare); end.Before(expiryTime) {
			expiryTime = end
		}
	}
	return expiryTime, nil
}

// verifyChain takes a certificate followed by its intermediates, and returns its paths to the authorities.
func (s *certificateSet) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{DNSName: memberName, Roots: s.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// verifyPeer takes the chain of a completed handshake, which has checked its usage.
func (s *certificateSet) verifyPeer(chain []*x509.Certificate) error {
	_, err := s.verifyChain(chain, x509.ExtKeyUsageAny)
	return err
}

// GetFingerprint identifies the certificate with its intermediates, the authorities and the signing key that are in use.
func (c *Credentials) GetFingerprint() string { return c.certificates.Load().fingerprint }

// GetExpiryTime returns the first end of validity among the certificate, its intermediates and its authority.
func (c *Credentials) GetExpiryTime() time.Time { return c.certificates.Load().expiryTime }

// ReloadCertificates uses the present files for new connections, and closes those whose peers they no longer trust. After an
// error, as while the files are being copied, nothing has changed. Calls must not overlap.
func (c *Credentials) ReloadCertificates() (isChanged bool, _ error) {
	current := c.certificates.Load()
	loaded, err := loadCertificates(c.directory, current)
	if err != nil || loaded == current {
		return false, err
	} else if !bytes.Equal(loaded.signingKey, current.signingKey) {
		return false, fmt.Errorf("a restart would invalidate every token, because %s is not the previous signing key: copy that to %s", findSigningKey(c.directory), signingKeyFileName)
	} else if loaded.verificationErr != nil {
		return false, loaded.verificationErr
	}
	c.certificates.Store(loaded)
	for binding := range c.bindings.Range {
		binding.(*clusterBinding).closeUntrusted(loaded)
	}
	return true, nil
}
