//go:build !linux

package segment

import "errors"

func watchWrites(string) error { return errors.ErrUnsupported }

func countWrites() uint64 { return 0 }
