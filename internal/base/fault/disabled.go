//go:build !faults

package fault

import (
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsEnabled reports whether this binary was built with the tag "faults".
const IsEnabled = false

// IsInjected reports whether bug is active in this process.
func IsInjected(Bug) bool { return false }

// GetWallTime returns the wall clock from which log timestamps derive.
func GetWallTime() time.Time { return time.Now() }

// WrapConnection returns the connection to use in place of one dialed to an address.
func WrapConnection(_ string, connection net.Conn) net.Conn { return connection }

// WrapFilesystem returns the filesystem to use for a node's data directory.
func WrapFilesystem(filesystem vfs.FS) vfs.FS { return filesystem }
