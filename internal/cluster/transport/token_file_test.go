package transport

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileMayHaveAByteOrderMark(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCredentials(directory))
	for _, content := range []string{"\ufeffab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, tokenFileName), []byte(content), 0o600))
		credentials, err := LoadCredentials(directory)
		require.NoError(t, err)
		require.Equal(t, "ab", credentials.AdminToken)
	}
}
