package transport

import (
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstClusterIDIsRecorded(t *testing.T) {
	credentials := createTestCredentials(t)
	_, err := credentials.ReadClusterID()
	require.ErrorIs(t, err, ErrNoClusterID)
	errs := make([]error, 8)
	var writers sync.WaitGroup
	for i := range errs {
		writers.Go(func() { errs[i] = credentials.RecordClusterID(uint64(1 + i%2)) })
	}
	writers.Wait()
	clusterID, err := credentials.ReadClusterID()
	require.NoError(t, err)
	for i, err := range errs {
		require.Equal(t, clusterID == uint64(1+i%2), err == nil, "writer %d: %v", i, err)
	}
}

func TestClusterIDFileAsEditorsSaveIt(t *testing.T) {
	credentials := createTestCredentials(t)
	readClusterID := func(content string) (uint64, error) {
		require.NoError(t, os.WriteFile(credentials.GetClusterIDPath(), []byte(content), 0o600))
		return credentials.ReadClusterID()
	}
	for _, content := range []string{"00000000000000ab", "\ufeff00000000000000AB\r\n", "\xff\xfe" + strings.Repeat("0\x00", 14) + "a\x00b\x00"} {
		clusterID, err := readClusterID(content)
		require.NoError(t, err)
		require.EqualValues(t, 0xab, clusterID)
	}
	for _, content := range []string{"", "null\n", "ab", "0000000000000000", `"00000000000000ab"`} {
		_, err := readClusterID(content)
		require.ErrorContains(t, err, "expected a cluster ID of 16 hexadecimal digits")
	}
}
