package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/transport"
)

const profileHeaderTimeout = 10 * time.Second

// memberFlags are the flags of every command that talks to nodes directly.
type memberFlags struct {
	join                 addressListFlag
	credentialsDirectory string
}

func (f *memberFlags) registerFlags(command *cobra.Command) {
	command.Flags().Var(&f.join, "join", "addresses of the cluster's nodes")
	command.Flags().StringVar(&f.credentialsDirectory, "credentials", "", "`DIR` written by \"genswitch credentials create\"")
	markFlagsRequired(command, "join", "credentials")
}

func (f *memberFlags) loadCredentials() (*transport.Credentials, error) {
	credentials, err := transport.LoadCredentials(f.credentialsDirectory)
	if err != nil {
		return nil, fmt.Errorf("--credentials: %w", err)
	}
	return credentials, nil
}

// serverFlags are the flags that node and router share.
type serverFlags struct {
	memberFlags
	listen        addressFlag
	profileListen addressFlag
	logLevel      slog.Level
}

func (f *serverFlags) registerFlags(command *cobra.Command) {
	f.memberFlags.registerFlags(command)
	command.Flags().Var(&f.listen, "listen", "address to serve on; loopback if it has no host")
	command.Flags().Var(&f.profileListen, "pprof-listen", "loopback address to serve /debug/pprof/ on")
	command.Flags().TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	markFlagsRequired(command, "listen")
}

// runServer provides credentials, a logger and the optional profile endpoint around serve.
func (f *serverFlags) runServer(command *cobra.Command, serve func(*transport.Credentials, *slog.Logger) error) error {
	// Profiles need no token and expose process memory, so they never leave the machine.
	if f.profileListen != "" && !parseHostIP(string(f.profileListen)).IsLoopback() {
		return newUsageError("--pprof-listen %s: expected a loopback IP address", f.profileListen)
	}
	credentials, err := f.loadCredentials()
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: f.logLevel}))
	slog.SetDefault(logger)
	if f.profileListen != "" {
		server, err := startProfileServer(string(f.profileListen), logger)
		if err != nil {
			return fmt.Errorf("--pprof-listen: %w", err)
		}
		defer func() { _ = server.Close() }()
	}
	err = serve(credentials, logger)
	if command.Context().Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func startProfileServer(address string, logger *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: profileHeaderTimeout}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("profile server stopped", "error", err)
		}
	}()
	return server, nil
}
