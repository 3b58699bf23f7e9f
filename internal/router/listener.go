package router

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"
)

const certificateReloadInterval = 10 * time.Second

// ErrPlainHTTP means that tokens and documents would cross a network unencrypted.
var ErrPlainHTTP = errors.New("plain HTTP is served on loopback only")

// resolveListenAddress refuses an address beyond loopback unless config has TLS or allows plain HTTP.
func resolveListenAddress(config Config) (*net.TCPAddr, error) {
	host, port, err := net.SplitHostPort(config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", config.Listen, err)
	}
	address, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err == nil && !address.IP.IsLoopback() && config.CertificateFile == "" && !config.AllowsPlainHTTP {
		return nil, fmt.Errorf("listen address %s: %w", config.Listen, ErrPlainHTTP)
	}
	return address, err
}

// openListener returns the listener of the API, with TLS if config names a certificate.
func openListener(config Config) (net.Listener, error) {
	address, err := resolveListenAddress(config)
	if err != nil {
		return nil, err
	}
	source := &certificateSource{certificateFile: config.CertificateFile, keyFile: config.KeyFile, logger: config.Logger}
	if config.CertificateFile != "" {
		if err := source.loadCertificate(); err != nil {
			return nil, err
		}
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	if config.CertificateFile == "" {
		return clientListener{listener, plainFirstByte}, nil
	}
	handshakes := &handshakeLimiter{freeCount: getHandshakeSlotCount()}
	return tls.NewListener(clientListener{listener, tlsFirstByte}, &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, GetCertificate: source.getCertificate, GetConfigForClient: handshakes.admitHandshake,
	}), nil
}

// certificateSource rereads its files, so that a renewed certificate needs no restart.
type certificateSource struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

func (c *certificateSource) loadCertificate() error {
	c.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s with the key %s: %w", c.certificateFile, c.keyFile, err)
	}
	c.certificate = &certificate
	return nil
}

func (c *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) >= certificateReloadInterval {
		if err := c.loadCertificate(); err != nil {
			c.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return c.certificate, nil
}
