package workload

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/rpc"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	serviceName      = "Generator"
	handshakeTimeout = 5 * time.Second
)

// buildHandshakeMessage returns the first bytes of a connection, which name the protocol's version and show
// that the caller has the cluster's token.
func buildHandshakeMessage(token string) string {
	return fmt.Sprintf("genswitch-generator 3 %x\n", sha256.Sum256([]byte(token)))
}

// GeneratorConfig describes a generator that follows another.
type GeneratorConfig struct {
	Token       string
	HistoryPath string
	Logger      *slog.Logger
}

// ServeGenerator takes part in one run of a Workload that lists listener in GeneratorAddresses and
// has the same token. It closes listener, and fails unless the run reached CloseAndCheck.
func ServeGenerator(ctx context.Context, listener net.Listener, config GeneratorConfig) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := acceptLeader(ctx, listener, config)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	service := &generatorService{ctx: ctx, config: config, starts: map[IntervalID]history.Time{}, stopTraffic: func() {}}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, service); err != nil {
		return err
	}
	// ServeConn waits for running calls, so the end of the connection must cancel them.
	server.ServeConn(cancellingConnection{connection, cancel})
	if service.isClosed {
		return nil
	}
	err = errors.New("the connection ended before the run did")
	service.stopTraffic()
	if service.workload != nil {
		err = errors.Join(err, service.workload.Close())
	}
	return err
}

func acceptLeader(ctx context.Context, listener net.Listener, config GeneratorConfig) (net.Conn, error) {
	defer func() { _ = listener.Close() }()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	expected := []byte(buildHandshakeMessage(config.Token))
	for {
		connection, err := listener.Accept()
		if err != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
		handshakeMessage := make([]byte, len(expected))
		deadlineErr := connection.SetReadDeadline(time.Now().Add(handshakeTimeout))
		_, err = io.ReadFull(connection, handshakeMessage)
		if errors.Join(deadlineErr, err, connection.SetReadDeadline(time.Time{})) == nil && subtle.ConstantTimeCompare(handshakeMessage, expected) == 1 {
			return connection, nil
		}
		config.Logger.Warn("refused a connection with another token or version", "address", connection.RemoteAddr())
		_ = connection.Close()
	}
}

type cancellingConnection struct {
	net.Conn
	cancel context.CancelFunc
}

func (c cancellingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return count, err
}

// The arguments of the calls between generators. Package rpc requires them to be exported.
type (
	// Empty is the argument or reply of a method that has none.
	Empty struct{}
	// Assignment is a follower's part in a run.
	Assignment struct {
		RouterURLs         []string
		Corpus             history.Corpus
		Seed               uint64
		Shard              Shard
		ProfiledQueryShare float64
	}
	// Liveness says whether a generation answers queries.
	Liveness struct {
		Generation string
		IsLive     bool
	}
	// IntervalID numbers the administrative calls and faults of a run.
	IntervalID uint64
	// IntervalEnd completes an administrative call or a fault.
	IntervalEnd struct {
		ID    IntervalID
		Admin *history.Admin
		Fault *history.Fault
	}
)

// generatorService offers a Workload's methods to the leading generator, which calls Start first
// and keeps the order that Workload requires.
type generatorService struct {
	ctx    context.Context
	config GeneratorConfig

	mutex       sync.Mutex
	workload    *Workload
	stopTraffic func()
	starts      map[IntervalID]history.Time
	isClosed    bool
}

func (s *generatorService) getWorkload() *Workload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.workload
}

func (s *generatorService) Start(a Assignment, _ *Empty) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config.Logger.Info("joining a run", "shard", a.Shard.Index, "shard_count", a.Shard.Count, "seed", a.Seed)
	s.workload, err = openShard(s.ctx, Config{
		RouterURLs: a.RouterURLs, Token: s.config.Token, Corpus: a.Corpus, Seed: a.Seed, HistoryPath: s.config.HistoryPath, Logger: s.config.Logger,
		ProfiledQueryShare: a.ProfiledQueryShare,
	}, a.Shard)
	return err
}

func (s *generatorService) StartTraffic(traffic Traffic, _ *Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopTraffic = s.workload.StartTraffic(traffic)
	return nil
}

func (s *generatorService) StopTraffic(Empty, *Empty) error {
	s.mutex.Lock()
	stop := s.stopTraffic
	s.mutex.Unlock()
	stop()
	return nil
}

func (s *generatorService) GetCounters(_ Empty, counters *Counters) error {
	*counters = s.getWorkload().GetCounters()
	return nil
}

func (s *generatorService) SetActive(generation string, _ *Empty) error {
	s.getWorkload().generations.setActive(generation)
	return nil
}

func (s *generatorService) SetLive(liveness Liveness, _ *Empty) error {
	s.getWorkload().generations.setLive(liveness.Generation, liveness.IsLive)
	return nil
}

func (s *generatorService) BeginInterval(id IntervalID, _ *Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.starts[id] = s.workload.recorder.GetTime()
	return nil
}

func (s *generatorService) EndInterval(end IntervalEnd, _ *Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start, now := s.starts[end.ID], s.workload.recorder.GetTime()
	delete(s.starts, end.ID)
	if end.Admin != nil {
		end.Admin.Start, end.Admin.End, end.Admin.FirstStart = start, now, 0
	} else {
		end.Fault.Start, end.Fault.End = start, now
	}
	s.workload.recorder.AddRecord(history.Record{Admin: end.Admin, Fault: end.Fault})
	return nil
}

func (s *generatorService) Audit(Empty, *Empty) error { return s.getWorkload().Audit(s.ctx) }

func (s *generatorService) CloseAndCheck(_ Empty, share *history.Share) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if err := s.workload.Close(); err != nil {
		return err
	}
	checked, err := history.CheckShare(s.config.HistoryPath)
	if err == nil {
		*share = *checked
	}
	return err
}
