//go:build race

package fakeclock

const isRaceEnabled = true
