package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node"
	"github.com/genswitch/genswitch/internal/router"
)

// Config describes a simulated cluster.
type Config struct {
	// Directory gets the data, the credentials and the directory "logs".
	Directory string
	// Spare nodes are defined, but neither started nor members.
	NodeCount, SpareNodeCount int
	// RouterCount is 2 by default.
	RouterCount int
	// StartCluster sets the addresses, the directories, the credentials and the logger in copies of Node and Layout.
	Node   node.Config
	Layout node.InitializeConfig
	// StartsAtPreviousVersion leaves the cluster as an upgrade does before its finalization.
	StartsAtPreviousVersion bool
	// OnExit is called when a process exits without Kill or Terminate.
	OnExit func(*Process, error)
}

// Cluster is a simulated cluster. Every dialer of package net reaches the addresses of its processes, and no others.
type Cluster struct {
	Nodes, SpareNodes, Routers []*Process
	// Token is the root token.
	Token string

	config Config
}

// StartCluster returns once the partitions are initialized and the routers have been started. It must be called within Run.
func StartCluster(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	if err := errors.Join(os.MkdirAll(c.getPath("logs"), 0o700), transport.CreateCredentials(c.getPath("credentials"))); err != nil {
		return nil, err
	}
	for index := range config.NodeCount + config.SpareNodeCount {
		c.Nodes = append(c.Nodes, c.defineNode(index+1))
	}
	c.Nodes, c.SpareNodes = slices.Clip(c.Nodes[:config.NodeCount]), c.Nodes[config.NodeCount:]
	for index := range cmp.Or(config.RouterCount, 2) {
		c.Routers = append(c.Routers, c.defineRouter(index+1))
	}
	if current := version.Current; config.StartsAtPreviousVersion {
		c.config.Node.Versions = &version.Support{Min: current.Min, History: current.History[:len(current.History)-1]}
	}
	credentials, err := c.loadCredentials()
	for _, p := range c.Nodes {
		err = errors.Join(err, p.Restart())
	}
	if err != nil {
		return nil, err
	}
	layout := config.Layout
	layout.Join, layout.Credentials, c.Token = c.listNodeAddresses(), credentials, credentials.AdminToken
	result, err := node.InitializeCluster(ctx, layout)
	if err != nil {
		return nil, err
	}
	err = credentials.RecordClusterID(result.ClusterID)
	if c.config.Node.Versions = config.Node.Versions; config.StartsAtPreviousVersion {
		for _, p := range c.Nodes {
			err = errors.Join(err, p.Terminate(), p.Restart())
		}
	}
	for _, p := range c.Routers {
		err = errors.Join(err, p.Restart())
	}
	return c, err
}

func (c *Cluster) getPath(names ...string) string {
	return filepath.Join(c.config.Directory, filepath.Join(names...))
}

func (c *Cluster) loadCredentials() (*transport.Credentials, error) {
	return transport.LoadCredentials(c.getPath("credentials"))
}

func (c *Cluster) listNodeAddresses() (addresses []string) {
	for _, p := range c.Nodes {
		addresses = append(addresses, p.Address)
	}
	return addresses
}

func (c *Cluster) defineProcess(role string, number, basePort int) *Process {
	name := fmt.Sprint(role, number)
	return &Process{Name: name, Address: fmt.Sprint("127.0.0.1:", basePort+number), LogPath: c.getPath("logs", name+".log"), onExit: c.config.OnExit}
}

func (c *Cluster) defineNode(number int) *Process {
	p := c.defineProcess("node", number, 100)
	p.DataDirectory, p.MarkDirectory = c.getPath(p.Name), c.getPath("marks", p.Name)
	p.main = func(ctx context.Context, logger *slog.Logger) (err error) {
		config := c.config.Node
		config.DataDirectory, config.MarkDirectory, config.Listen, config.Join, config.Logger = p.DataDirectory, p.MarkDirectory, p.Address, c.listNodeAddresses(), logger
		if config.Credentials, err = c.loadCredentials(); err != nil {
			return err
		}
		return node.RunUntilExit(ctx, config)
	}
	return p
}

func (c *Cluster) defineRouter(number int) *Process {
	p := c.defineProcess("router", number, 200)
	p.main = func(ctx context.Context, logger *slog.Logger) error {
		credentials, credentialsErr := c.loadCredentials()
		listener, listenErr := listenAtAddress(p.Address)
		if err := errors.Join(credentialsErr, listenErr); err != nil {
			return err
		}
		handler, closeHandler := newRouterHandler(router.Config{Join: c.listNodeAddresses(), Credentials: credentials, Logger: logger})
		defer closeHandler()
		server := &http.Server{Handler: handler}
		go func() { _ = server.Serve(listener) }() // Only Shutdown ends it.
		<-ctx.Done()
		return server.Shutdown(context.WithoutCancel(ctx))
	}
	return p
}
