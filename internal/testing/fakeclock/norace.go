//go:build !race

package fakeclock

const isRaceEnabled = false
