package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	peerProbeInterval = 100 * time.Millisecond
	// maxPeerRoundTripCount bounds the round trips that wait for a sample.
	maxPeerRoundTripCount = 100
	cpuProfileDuration    = 5 * time.Second
)

// MachineMonitor answers HTTP requests with samples of its machine, for a benchmark on another one. Each address and path is optional.
type MachineMonitor struct {
	// NodePIDPath and RouterPIDPath name files with one process ID on each line. They are read for each sample, so that
	// a restart is followed. A path without such a file means that there is no process.
	NodePIDPath, RouterPIDPath string
	// ProbeDirectory is on the disk whose syncs are timed.
	ProbeDirectory string
	// DataDirectory and MetricsAddress are the node's.
	DataDirectory, MetricsAddress            string
	NodeProfileAddress, RouterProfileAddress string
	LogPaths                                 []string
	// PeerAddress is that of another machine's monitor.
	PeerAddress string

	// mutex limits the load that requests can cause.
	mutex sync.Mutex

	peerMutex      sync.Mutex
	peerRoundTrips []time.Duration
}

func readPIDFile(path string) (pids []int) {
	text, _ := os.ReadFile(path) // Without the file, there is no process.
	for field := range strings.FieldsSeq(string(text)) {
		if pid, err := strconv.Atoi(field); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (m *MachineMonitor) takeSample(ctx context.Context) (*machineSample, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample, err := localMachine{nodePIDs: readPIDFile(m.NodePIDPath), routerPIDs: readPIDFile(m.RouterPIDPath),
		probeDirectory: m.ProbeDirectory, dataDirectory: m.DataDirectory, metricsAddress: m.MetricsAddress}.takeSample(ctx)
	m.peerMutex.Lock()
	defer m.peerMutex.Unlock()
	sample.PeerRoundTrips, m.peerRoundTrips = m.peerRoundTrips, nil
	return sample, err
}

// CheckSampling returns the error, if any, with which requests would fail.
func (m *MachineMonitor) CheckSampling(ctx context.Context) error {
	_, err := m.takeSample(ctx)
	return err
}

func serveResult[Result any](getResult func(context.Context) (Result, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		result, err := getResult(request.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(result) // The client notices an incomplete body.
	}
}

// NewHandler returns the monitor's HTTP interface.
func (m *MachineMonitor) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", serveResult(m.takeSample))
	mux.Handle("GET /warnings", serveResult(m.listWarnings))
	mux.HandleFunc("GET /profiles/{process}", func(w http.ResponseWriter, request *http.Request) {
		serveResult(func(ctx context.Context) ([]byte, error) { return m.takeCPUProfile(ctx, request.PathValue("process")) })(w, request)
	})
	mux.HandleFunc("GET /echo", func(w http.ResponseWriter, _ *http.Request) {
		if connection, buffer, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.Copy(connection, buffer.Reader) // The peer connects again after an error.
			_ = connection.Close()
		}
	})
	return mux
}

func (m *MachineMonitor) takeCPUProfile(ctx context.Context, process string) ([]byte, error) {
	address := map[string]string{"node": m.NodeProfileAddress, "router": m.RouterProfileAddress}[process]
	if address == "" {
		return nil, fmt.Errorf("the monitor has no pprof address of a process %q", process)
	}
	return fetchURL(ctx, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, cpuProfileDuration.Seconds()))
}

func (m *MachineMonitor) listWarnings(context.Context) ([]Warning, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return readWarnings(m.LogPaths)
}

// ProbePeer times round trips to PeerAddress, if that is set, and returns when ctx ends.
func (m *MachineMonitor) ProbePeer(ctx context.Context) {
	for ; m.PeerAddress != "" && ctx.Err() == nil; ctxtime.TrySleep(ctx, time.Second) {
		_ = m.probeConnection(ctx) // The peer may start later, or fail. The samples then have no round trips.
	}
	<-ctx.Done()
}

func (m *MachineMonitor) probeConnection(ctx context.Context) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", m.PeerAddress)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	const probeByte = "x"
	reply := make([]byte, len(probeByte))
	for message := "GET /echo HTTP/1.1\r\nHost: peer\r\n\r\n" + probeByte; ctx.Err() == nil; message = probeByte {
		start := time.Now()
		deadlineErr := connection.SetDeadline(start.Add(machineSampleTimeout))
		_, writeErr := io.WriteString(connection, message)
		_, readErr := io.ReadFull(connection, reply)
		if err := errors.Join(deadlineErr, writeErr, readErr); err != nil {
			return err
		}
		if string(reply) != probeByte {
			return fmt.Errorf("%s replied %q, expected the echo of %q", m.PeerAddress, reply, probeByte)
		}
		roundTrip := time.Since(start)
		m.peerMutex.Lock()
		if message == probeByte && len(m.peerRoundTrips) < maxPeerRoundTripCount {
			m.peerRoundTrips = append(m.peerRoundTrips, roundTrip)
		}
		m.peerMutex.Unlock()
		ctxtime.TrySleep(ctx, peerProbeInterval)
	}
	return ctx.Err()
}
