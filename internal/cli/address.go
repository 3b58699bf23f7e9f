package cli

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
)

// normalizeAddress accepts HOST:PORT, :PORT or PORT, and returns HOST:PORT. The default host is
// loopback, so a server is exposed only if its operator names an interface.
func normalizeAddress(address string) (string, error) {
	hostAndPort := address
	if !strings.Contains(address, ":") {
		hostAndPort = ":" + address
	}
	host, portText, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		return "", err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("address %q: expected [HOST:]PORT with a port from 1 to 65535", address)
	}
	if host == "" {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), nil
}

// parseHostIP returns the host of a normalized address as an IP address, or nil if it is a name.
func parseHostIP(address string) net.IP {
	host, _, _ := net.SplitHostPort(address)
	return net.ParseIP(host)
}

// addressFlag is a flag that holds one normalized address.
type addressFlag string

func (f *addressFlag) String() string { return string(*f) }
func (f *addressFlag) Type() string   { return "ADDR" }

func (f *addressFlag) Set(text string) error {
	address, err := normalizeAddress(text)
	*f = addressFlag(address)
	return err
}

// addressListFlag is a repeatable flag that holds distinct, comma-separated, normalized addresses.
type addressListFlag []string

func (f *addressListFlag) String() string { return strings.Join(*f, ",") }
func (f *addressListFlag) Type() string   { return "ADDR,..." }

func (f *addressListFlag) Set(text string) error {
	for item := range strings.SplitSeq(text, ",") {
		address, err := normalizeAddress(strings.TrimSpace(item))
		if err != nil {
			return err
		}
		if slices.Contains(*f, address) {
			return fmt.Errorf("address %s is listed twice", address)
		}
		*f = append(*f, address)
	}
	return nil
}
