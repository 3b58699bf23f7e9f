package router

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// Nothing is bound here: the addresses are only parsed.
func TestPlainHTTPStaysOnLoopback(t *testing.T) {
	for address, isLoopback := range map[string]bool{":7700": true, "127.0.0.2:7700": true, "[::1]:7700": true, "0.0.0.0:7700": false, "[::]:7700": false, "192.0.2.1:7700": false} {
		if _, err := resolveListenAddress(Config{Listen: address}); (err == nil) != isLoopback || !isLoopback && !errors.Is(err, ErrPlainHTTP) {
			t.Errorf("%s: error is %v", address, err)
		}
		for _, config := range []Config{{Listen: address, AllowsPlainHTTP: true}, {Listen: address, CertificateFile: "certificate.pem"}} {
			_, err := resolveListenAddress(config)
			require.NoError(t, err)
		}
	}
}

// createCertificate returns a Config with a new certificate, and the client's side of it.
func createCertificate(t *testing.T) (Config, *tls.Config) {
	directory := t.TempDir()
	require.NoError(t, transport.CreateCredentials(directory))
	authority, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	require.NoError(t, err)
	clientConfig := &tls.Config{ServerName: "member.genswitch.invalid", RootCAs: x509.NewCertPool()}
	clientConfig.RootCAs.AppendCertsFromPEM(authority)
	return Config{Listen: ":0", CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}, clientConfig
}

func TestAPIIsServedOverTLS(t *testing.T) {
	config, clientConfig := createCertificate(t)
	listener, err := openListener(config)
	require.NoError(t, err)
	httpServer := &httptest.Server{Listener: listener, Config: &http.Server{Handler: startFixture(t, &fakeNode{}).server}}
	httpServer.Start()
	defer httpServer.Close()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: clientConfig, DisableKeepAlives: true}}
	for scheme, expected := range map[string]int{"https": http.StatusOK, "http": http.StatusBadRequest} {
		reply, err := httpClient.Get(scheme + "://" + listener.Addr().String() + "/healthz")
		require.NoError(t, err)
		if _ = reply.Body.Close(); reply.StatusCode != expected {
			t.Errorf("%s: status is %d, expected %d", scheme, reply.StatusCode, expected)
		}
	}
}

func TestCertificateIsReloadedOnlyWithItsKey(t *testing.T) {
	first, _ := createCertificate(t)
	second, _ := createCertificate(t)
	source := &certificateSource{certificateFile: first.CertificateFile, keyFile: first.KeyFile, logger: slog.New(slog.DiscardHandler)}
	reload := func() *x509.Certificate {
		source.loadTime = time.Time{}
		certificate, err := source.getCertificate(nil)
		require.NoError(t, err)
		return certificate.Leaf
	}
	original := reload()
	require.NoError(t, os.Rename(second.CertificateFile, first.CertificateFile))
	if !reload().Equal(original) {
		t.Error("a certificate without its key replaced the previous one")
	}
	require.NoError(t, os.Rename(second.KeyFile, first.KeyFile))
	if reload().Equal(original) {
		t.Error("the new certificate was not loaded")
	}
}
