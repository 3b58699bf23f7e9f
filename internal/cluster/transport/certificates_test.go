package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type issuedCertificate struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

// issueCertificate returns an authority if usages is empty, which is self-signed if issuer is nil.
func issueCertificate(t *testing.T, issuer *issuedCertificate, name string, validDayCount int, usages ...x509.ExtKeyUsage) *issuedCertificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	issued := &issuedCertificate{key: key, Certificate: &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().AddDate(0, 0, validDayCount),
		IsCA: len(usages) == 0, BasicConstraintsValid: true, ExtKeyUsage: usages,
	}}
	if issuer == nil {
		issuer = issued
	}
	encoded, err := x509.CreateCertificate(rand.Reader, issued.Certificate, issuer.Certificate, key.Public(), issuer.key)
	require.NoError(t, err)
	issued.Certificate, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return issued
}

func issueMemberCertificate(t *testing.T, issuer *issuedCertificate) *issuedCertificate {
	return issueCertificate(t, issuer, memberName, 100, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
}

func encodeCertificates(certificates ...*issuedCertificate) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return encoded
}

func (c *issuedCertificate) encodeKey(t *testing.T) []byte {
	encoded, err := x509.MarshalECPrivateKey(c.key)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded})
}

func writeCredentialFiles(t *testing.T, directory string, contentByName map[string][]byte) {
	for name, content := range contentByName {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
}

func mustLoadCredentials(t *testing.T, directory string) *Credentials {
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

func createOwnCredentials(t *testing.T, authority *issuedCertificate, chain ...*issuedCertificate) *Credentials {
	directory, key := t.TempDir(), chain[0].encodeKey(t)
	writeCredentialFiles(t, directory, map[string][]byte{
		authorityFileName: encodeCertificates(authority), certificateFileName: encodeCertificates(chain...),
		keyFileName: key, signingKeyFileName: key, tokenFileName: []byte("root"),
	})
	return mustLoadCredentials(t, directory)
}

// connectOnce returns the result of one handshake with a new server.
func connectOnce(t *testing.T, clientCredentials, serverCredentials *Credentials) error {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(serverCredentials)
	server.RegisterLinkService("test", func(link *Link) { link.ReceiveFrames(nil) })
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := newBoundPool(t, clientCredentials, 0).connectTLS(t.Context(), Target{Address: listener.Addr().String()}, "test")
	if err == nil {
		_ = connection.Close() // The server may have closed it.
	}
	return err
}

func TestEveryHandshakeChecksNameOfPeer(t *testing.T) {
	authority := issueCertificate(t, nil, "company", 100)
	member := createOwnCredentials(t, authority, issueMemberCertificate(t, authority))
	other := createOwnCredentials(t, authority, issueCertificate(t, authority, "wiki.example", 100, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth))
	require.NoError(t, connectOnce(t, createOwnCredentials(t, authority, issueMemberCertificate(t, authority)), member))
	require.Error(t, connectOnce(t, other, member))
	require.ErrorContains(t, connectOnce(t, member, other), "wiki.example")
}

func TestSecretsDeriveOnlyFromPrivateKey(t *testing.T) {
	authority := issueCertificate(t, nil, "company", 100)
	member := issueMemberCertificate(t, authority)
	directory, key := createOwnCredentials(t, authority, member).directory, member.encodeKey(t)
	block, _ := pem.Decode(key)
	expected := hmac.New(sha256.New, block.Bytes)
	expected.Write([]byte("purpose"))
	const curveParameters = "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n"
	for _, name := range []string{signingKeyFileName, keyFileName} {
		for _, prefix := range [][]byte{nil, []byte(curveParameters), encodeCertificates(member)} {
			writeCredentialFiles(t, directory, map[string][]byte{name: slices.Concat(prefix, key)})
			require.Equal(t, expected.Sum(nil), mustLoadCredentials(t, directory).DeriveSecret("purpose"), "%s starts with %q", name, prefix)
		}
		require.NoError(t, os.RemoveAll(filepath.Join(directory, signingKeyFileName)))
	}
	for _, content := range [][]byte{[]byte(curveParameters), encodeCertificates(member), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY"})} {
		writeCredentialFiles(t, directory, map[string][]byte{signingKeyFileName: content})
		_, err := LoadCredentials(directory)
		require.ErrorContains(t, err, "holds no unencrypted private key")
	}
}

func TestReloadRefusesCertificateWithOneUsage(t *testing.T) {
	authority := issueCertificate(t, nil, "company", 100)
	credentials := createOwnCredentials(t, authority, issueMemberCertificate(t, authority))
	for usage, expected := range map[x509.ExtKeyUsage]string{x509.ExtKeyUsageServerAuth: "for clients", x509.ExtKeyUsageClientAuth: "for servers"} {
		renewed := issueCertificate(t, authority, memberName, 100, usage)
		writeCredentialFiles(t, credentials.directory, map[string][]byte{certificateFileName: encodeCertificates(renewed), keyFileName: renewed.encodeKey(t)})
		for _, process := range []*Credentials{credentials, mustLoadCredentials(t, credentials.directory)} {
			isChanged, err := process.ReloadCertificates()
			require.ErrorContains(t, err, expected)
			require.False(t, isChanged)
		}
	}
}

func TestReloadVerifiesWholeChain(t *testing.T) {
	authority := issueCertificate(t, nil, "company", 200)
	intermediate := issueCertificate(t, authority, "intermediate", 10)
	member := issueMemberCertificate(t, intermediate)
	credentials := createOwnCredentials(t, authority, member, intermediate)
	require.Equal(t, intermediate.NotAfter, credentials.GetExpiryTime())
	for _, test := range []struct {
		name          string
		content       []byte
		expectedError string
	}{
		{certificateFileName, encodeCertificates(member, intermediate), "unknown authority"},
		{authorityFileName, encodeCertificates(authority, issueCertificate(t, nil, "next", 200)), "ends inside a certificate"},
	} {
		writeCredentialFiles(t, credentials.directory, map[string][]byte{test.name: test.content[:len(test.content)-100]})
		restarted := mustLoadCredentials(t, credentials.directory)
		for _, process := range []*Credentials{credentials, restarted} {
			_, err := process.ReloadCertificates()
			require.ErrorContains(t, err, test.expectedError)
		}
		writeCredentialFiles(t, credentials.directory, map[string][]byte{test.name: test.content})
		isChanged, err := restarted.ReloadCertificates()
		require.NoError(t, err)
		require.True(t, isChanged)
	}
}
