//go:build !linux

package bench

import "errors"

// listUsableCPUs returns no CPUs, because only Linux can assign them.
func listUsableCPUs() ([]int, error) { return nil, nil }

func pinCurrentProcess([]int) error { return errors.New("CPU affinity requires Linux") }
