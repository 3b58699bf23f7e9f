//go:build !linux

package blockcache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func disableReadahead(*os.File)         {}
func dropPageCache(*os.File, int, int)  {}
func startReadahead(*os.File, int, int) {}
func adviseHugePages([]byte, bool)      {}
func populatePages([]byte)              {}
func splitHugePages([]byte)             {}

func freePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_FREE) } // It fails only for invalid arguments.

func markPagesReclaimable([]byte) error { return errors.ErrUnsupported }
