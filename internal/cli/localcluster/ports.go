package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	maxPort             = 65535
	firstReservablePort = 10000
	lastReservablePort  = 32000
	reservationAttempts = 1000
	// minReservableCount is the least size to which getReservableEnd shrinks the range.
	minReservableCount = 2000
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// PortReservation holds consecutive loopback TCP ports against other reservations on this machine.
// The lock for a port is a UDP socket bound to the same number: it leaves the TCP port usable,
// works across users, and disappears with its owner.
type PortReservation struct {
	BasePort int
	locks    []net.PacketConn
}

// getReservableEnd ends the reservable range below the kernel's ephemeral range, given as the content
// of ephemeralRangePath, so that no outgoing connection takes the port of a process that is restarting.
func getReservableEnd(ephemeralRange string) int {
	var firstEphemeralPort int
	if _, err := fmt.Sscan(ephemeralRange, &firstEphemeralPort); err != nil || firstEphemeralPort < firstReservablePort+minReservableCount {
		return lastReservablePort
	}
	return min(firstEphemeralPort, lastReservablePort)
}

// ReservePorts reserves portCount consecutive ports on which nothing listens.
func ReservePorts(portCount int) (*PortReservation, error) {
	ephemeralRange, _ := os.ReadFile(ephemeralRangePath) // Only Linux has the file.
	endPort := getReservableEnd(string(ephemeralRange))
	candidateCount := endPort - firstReservablePort - portCount
	if candidateCount < 1 {
		return nil, fmt.Errorf("%d ports do not fit between %d and %d", portCount, firstReservablePort, endPort)
	}
	var err error
	for range reservationAttempts {
		var reservation *PortReservation
		if reservation, err = reservePortsAt(firstReservablePort+rand.IntN(candidateCount), portCount); err == nil {
			return reservation, nil
		}
	}
	return nil, fmt.Errorf("no %d consecutive free ports in %d attempts: %w", portCount, reservationAttempts, err)
}

func reservePortsAt(basePort, portCount int) (*PortReservation, error) {
	reservation := &PortReservation{BasePort: basePort}
	for port := basePort; port < basePort+portCount; port++ {
		lock, err := net.ListenPacket("udp4", formatAddress(port))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("reserve port %d: %w", port, err), reservation.Release())
		}
		reservation.locks = append(reservation.locks, lock)
	}
	if err := checkPortsFree(basePort, portCount); err != nil {
		return nil, errors.Join(err, reservation.Release())
	}
	return reservation, nil
}

// Release makes the ports available to other reservations.
func (r *PortReservation) Release() error {
	var err error
	for _, lock := range r.locks {
		err = errors.Join(err, lock.Close())
	}
	r.locks = nil
	return err
}

// checkPortsFree returns an error if a server could not bind one of the TCP ports. It binds without
// listening, because a listening socket inherited by a concurrent fork would block the real server.
func checkPortsFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		if err != nil {
			return err
		}
		unix.CloseOnExec(socket)
		err = errors.Join(
			unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
			unix.Close(socket),
		)
		if err != nil {
			return fmt.Errorf("bind %s: %w", formatAddress(port), err)
		}
	}
	return nil
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
