package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHotPartitionGetsReaderWhileVoterIsDown(t *testing.T) {
	model := newPlannerModel(t, 9, 3, Layout{})
	model.downDurations[getPlacement(model.m, 1).NodeIds[1]] = time.Minute
	model.readRates[1] = 2.5 * minHotReadsPerSecond
	model.runUntilStable()
	require.Len(t, getPlacement(model.m, 1).ReaderNodeIds, 1)
}
