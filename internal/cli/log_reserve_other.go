//go:build !linux

package cli

import (
	"errors"
	"os"
)

func allocateAfterEnd(*os.File, int) error { return errors.ErrUnsupported }
