package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	maxConnectionCount = 4
	// shortReadTimeout is the usual time for which the database may send nothing during a statement.
	shortReadTimeout = 10 * time.Second
	// longReadTimeout lets a ticket whose statement is slow be sent at last.
	longReadTimeout = 5 * time.Minute
)

// timeoutConnection fails once a read has received nothing for readTimeout. A deadline for the whole statement would
// also end a slow transfer, and TCP's keep-alives do not detect a paused backend or connection pooler.
type timeoutConnection struct {
	net.Conn
	readTimeout time.Duration
	onTimeout   func()
}

func (c timeoutConnection) Read(buffer []byte) (int, error) {
	// pgx owns the connection's deadlines.
	timer := time.AfterFunc(c.readTimeout, func() {
		c.onTimeout()
		_ = c.Close() // The read reports the timeout.
	})
	byteCount, err := c.Conn.Read(buffer)
	if !timer.Stop() {
		err = fmt.Errorf("the database has sent nothing for %s", c.readTimeout)
	}
	return byteCount, err
}

func openOutbox(ctx context.Context, databaseURL string, readTimeout time.Duration) (outbox, error) {
	config, err := pgxpool.ParseConfig(databaseURL)
	if err != nil {
		return outbox{}, err
	}
	config.MaxConns = maxConnectionCount
	// The default is the encoding of the database.
	config.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, shortReadTimeout)
	var pool *pgxpool.Pool
	poolCreated, dial := make(chan struct{}), config.ConnConfig.DialFunc
	defer close(poolCreated)
	config.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		<-poolCreated
		// The other connections are probably lost too, and each would take another timeout.
		return timeoutConnection{connection, readTimeout, pool.Reset}, nil
	}
	config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		// A plan that was cached for an empty outbox would otherwise scan a whole backlog for each entry.
		// A bitmap scan reads all matching entries before a LIMIT applies, and never marks the deleted ones in its index.
		_, err := connection.Exec(ctx, "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off")
		return err
	}
	pool, err = pgxpool.NewWithConfig(ctx, config)
	return outbox{Pool: pool}, err
}
