package client

import (
	"context"
	"net"
	"time"
)

const (
	// lookupTimeout lets the resolver wait for two silent name servers, at its default of 5 s each.
	lookupTimeout = 15 * time.Second
	// connectTimeout applies to each address of a name.
	connectTimeout = 3 * time.Second
)

// routerDialer keeps the lookup out of the timeout of a connection, which net.Dialer cannot.
type routerDialer struct{ resolver *net.Resolver }

func (d routerDialer) dialAddress(ctx context.Context, network, address string) (connection net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	lookupContext, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hostAddresses, err := d.resolver.LookupIPAddr(lookupContext, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	for _, hostAddress := range hostAddresses {
		if connection, err = (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, net.JoinHostPort(hostAddress.String(), port)); err == nil {
			break
		}
	}
	return connection, err
}
