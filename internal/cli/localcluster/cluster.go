package localcluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster/delayproxy"
)

// Cluster is a running cluster. Its fields are constant after Start.
type Cluster struct {
	// Directory is Config.DataDirectory as an absolute path.
	Directory            string
	CredentialsDirectory string
	Layout               Layout
	// Token is the admin token.
	Token   string
	Nodes   []*Process
	Routers []*Process
	// SpareNodes are not running after Start.
	SpareNodes []*Process
	// Network is nil without Config.RoundTripTime.
	Network *delayproxy.Network

	config Config
	// releaseFunctions give up the directory lock and the port reservations.
	releaseFunctions []func() error
	stopOnce         sync.Once
}

// GetProcesses returns the nodes, the spare nodes and the routers.
func (c *Cluster) GetProcesses() []*Process { return slices.Concat(c.Nodes, c.SpareNodes, c.Routers) }

// GetRouterURLs returns the base URL of each router.
func (c *Cluster) GetRouterURLs() []string {
	urls := make([]string, len(c.Routers))
	for i, router := range c.Routers {
		urls[i] = "http://" + router.Address
	}
	return urls
}

// GetNodeAddresses returns the address of each node.
func (c *Cluster) GetNodeAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for i, node := range c.Nodes {
		addresses[i] = node.Address
	}
	return addresses
}

// Stop terminates the processes that this Cluster started, and keeps their data. It is idempotent.
func (c *Cluster) Stop() error { return c.stopProcesses(syscall.SIGTERM) }

// Destroy kills the processes and deletes Directory and the nodes' volatile marks.
func (c *Cluster) Destroy() error {
	return errors.Join(c.stopProcesses(syscall.SIGKILL), os.RemoveAll(c.Directory), RemoveMarks(c.Directory))
}

func (c *Cluster) stopProcesses(signal syscall.Signal) (err error) {
	c.stopOnce.Do(func() {
		// Routers go first, so that the requests that they drain can still reach the nodes.
		for _, processes := range [][]*Process{c.Routers, slices.Concat(c.Nodes, c.SpareNodes)} {
			var group errgroup.Group
			for _, process := range processes {
				group.Go(func() error { return process.stopPermanently(signal) })
			}
			err = errors.Join(err, group.Wait())
		}
		for _, release := range slices.Backward(c.releaseFunctions) {
			err = errors.Join(err, release())
		}
	})
	return err
}

// WaitUntilReady returns once every running router has reached the control group and every partition.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for i, url := range c.GetRouterURLs() {
		for _, path := range []string{"/readyz", "/v1/route", "/v1/changes?limit=1"} {
			err := ctxtime.RetryUntilSuccess(ctx, probeInterval, func() error {
				if !c.Routers[i].IsRunning() {
					return nil
				}
				return probeURL(ctx, url+path, c.Token)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
