// Command probe uses every fault seam, prints which faults it observes for each line of standard
// input, and leaves a partly synced file at the path given as its argument.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/fault"
)

func main() {
	file, err := fault.WrapFilesystem(vfs.Default).Create(os.Args[1], vfs.WriteCategoryUnspecified)
	if err != nil {
		log.Fatal(err)
	}
	_, _ = file.Write([]byte("synced"))
	_ = file.Sync()
	_, _ = file.Write([]byte(" unsynced"))
	connection, _ := net.Pipe()
	isRelayed := fault.WrapConnection("address", connection) != connection
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Printf("injected=%t offset=%s relayed=%t\n",
			fault.IsInjected(fault.SkipGate), time.Until(fault.GetWallTime()).Round(time.Hour), isRelayed)
	}
}
