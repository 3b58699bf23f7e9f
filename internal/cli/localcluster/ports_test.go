package localcluster

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func reserveForTest(t *testing.T, portCount int) *PortReservation {
	reservation, err := ReservePorts(portCount)
	if err != nil {
		t.Error(err)
		return &PortReservation{}
	}
	t.Cleanup(func() { require.NoError(t, reservation.Release()) })
	return reservation
}

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	// Without locks, this many ranges would overlap with a probability above 99%.
	const reservationCount, portCount = 160, 5
	var owners sync.Map
	var group sync.WaitGroup
	for range reservationCount {
		group.Go(func() {
			basePort := reserveForTest(t, portCount).BasePort
			for port := basePort; port < basePort+portCount; port++ {
				if _, taken := owners.LoadOrStore(port, true); taken {
					t.Errorf("port %d was reserved twice", port)
				}
			}
		})
	}
	group.Wait()
}

func TestReservedPortIsUsableAndThenNotFree(t *testing.T) {
	port := reserveForTest(t, 1).BasePort
	listener, err := net.Listen("tcp", formatAddress(port))
	require.NoError(t, err)
	if checkPortsFree(port, 1) == nil {
		t.Errorf("port %d is reported free while a server listens on it", port)
	}
	require.NoError(t, listener.Close())
}

func TestReservableRangeEndsBelowEphemeralRange(t *testing.T) {
	for ephemeralRange, expected := range map[string]int{"16384\t65535\n": 16384, "32768\t60999\n": lastReservablePort, "": lastReservablePort} {
		if actual := getReservableEnd(ephemeralRange); actual != expected {
			t.Errorf("getReservableEnd(%q) = %d, expected %d", ephemeralRange, actual, expected)
		}
	}
}
