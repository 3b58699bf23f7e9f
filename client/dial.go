package client

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	// lookupTimeout lets the resolver wait for two silent name servers, at its default of 5 s each.
	lookupTimeout = 15 * time.Second
	// connectTimeout applies to each address of a name.
	connectTimeout = 3 * time.Second
	// fallbackDelay is the time after which the next address is tried too, as in net.Dialer.
	fallbackDelay = 300 * time.Millisecond
)

// routerDialer keeps the lookup out of the timeout of a connection, which net.Dialer cannot.
type routerDialer struct{ resolver *net.Resolver }

func (d routerDialer) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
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
	return dialFirst(ctx, hostAddresses, func(ctx context.Context, hostAddress net.IPAddr) (net.Conn, error) {
		return (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, net.JoinHostPort(hostAddress.String(), port))
	})
}

// dialFirst returns the first connection to any of addresses. It starts the next attempt after a failure or fallbackDelay.
func dialFirst(ctx context.Context, addresses []net.IPAddr, dial func(context.Context, net.IPAddr) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(addresses))
	var err error
	for index, failureCount := 0, 0; failureCount < len(addresses); index++ {
		if index < len(addresses) {
			go func() {
				connection, err := dial(ctx, addresses[index])
				if err == nil {
					select {
					case connections <- connection:
						return
					case <-ctx.Done():
						err = errors.Join(ctx.Err(), connection.Close())
					}
				}
				failures <- err
			}()
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err = <-failures:
			failureCount++
		case <-time.After(fallbackDelay):
		}
	}
	return nil, err
}
