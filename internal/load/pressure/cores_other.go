//go:build !linux

package pressure

func readCoreSeconds() (freeSeconds, coreSeconds float64) { return 0, 0 }
