package transport

import (
	"crypto/x509"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationAdmitsOnlyAdjacentStepsAndKeepsSecrets(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCredentials(directory))
	loadCredentials := func() *Credentials {
		credentials, err := LoadCredentials(directory)
		require.NoError(t, err)
		return credentials
	}
	original, running := loadCredentials(), loadCredentials()
	require.ErrorIs(t, PrepareRotation(directory), ErrNoClusterID)
	require.NoError(t, original.RecordClusterID(1))
	listener, err := Listen(":0")
	require.NoError(t, err)
	server := NewServer(running)
	server.SetIdentity(newBoundPool(t, running, 0), Identity{})
	server.RegisterLinkService("test", func(link *Link) { link.ReceiveFrames(nil) })
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connectWith := func(credentials *Credentials) (io.Reader, error) {
		connection, err := newBoundPool(t, credentials, 0).connectTLS(t.Context(), Target{Address: listener.Addr().String()}, "test")
		if err == nil {
			t.Cleanup(func() { _ = connection.Close() })
		}
		return connection, err
	}
	_, err = connectWith(original)
	require.NoError(t, err)

	require.ErrorContains(t, SwitchRotation(directory), "expected the step prepare")
	require.ErrorContains(t, FinishRotation(directory), "expected the step prepare")
	for index, runStep := range []func(string) error{PrepareRotation, SwitchRotation, FinishRotation} {
		previous := loadCredentials()
		if index == 1 {
			require.ErrorContains(t, FinishRotation(directory), "expected the step switch")
		}
		for _, isFirst := range []bool{true, false} {
			require.NoError(t, runStep(directory))
			isChanged, err := running.ReloadCertificates()
			require.NoError(t, err)
			require.Equal(t, isFirst || index == 0, isChanged, "each prepare generates a key")
		}
		_, err := connectWith(previous)
		require.NoError(t, err)
		require.Equal(t, original.DeriveSecret("a"), loadCredentials().DeriveSecret("a"))
	}
	_, err = connectWith(original)
	require.Error(t, err)
	require.Len(t, (&Pool{binding: server.links.binding}).ListClients(), 1, "three of the four connections have the old certificate")
}

func TestReloadKeepsCertificatesWhileFilesAreInconsistent(t *testing.T) {
	directory, other := t.TempDir(), t.TempDir()
	require.NoError(t, CreateCredentials(directory))
	require.NoError(t, CreateCredentials(other))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	fingerprint := credentials.GetFingerprint()
	for _, test := range [][2]string{{authorityFileName, "unknown authority"}, {certificateFileName, "does not match"}, {keyFileName, "invalidate every token"}} {
		require.NoError(t, os.Rename(filepath.Join(other, test[0]), filepath.Join(directory, test[0])))
		_, err := credentials.ReloadCertificates()
		require.ErrorContains(t, err, test[1])
		require.Equal(t, fingerprint, credentials.GetFingerprint())
	}
}

func TestRotationInstallsNoKeyOfUnfinishedRotation(t *testing.T) {
	steps := []func(string) error{PrepareRotation, SwitchRotation, FinishRotation}
	for completedCount := 1; completedCount < len(steps); completedCount++ {
		directory, leakedDirectory := t.TempDir(), t.TempDir()
		require.NoError(t, CreateCredentials(directory))
		require.NoError(t, mustLoadCredentials(t, directory).RecordClusterID(1))
		for _, runStep := range steps[:completedCount] {
			require.NoError(t, runStep(directory))
		}
		require.NoError(t, os.CopyFS(leakedDirectory, os.DirFS(directory)))
		for _, runStep := range steps {
			previous := mustLoadCredentials(t, directory)
			require.NoError(t, runStep(directory))
			require.NoError(t, connectOnce(t, previous, mustLoadCredentials(t, directory)))
		}
		require.NoError(t, SwitchRotation(leakedDirectory))
		require.ErrorContains(t, mustLoadCredentials(t, directory).certificates.Load().verifyPeer(
			[]*x509.Certificate{mustLoadCredentials(t, leakedDirectory).certificates.Load().certificate.Leaf}), "unknown authority")
	}
}

func TestFinishFailsIfRotationFileIsLost(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCredentials(directory))
	require.NoError(t, errors.Join(mustLoadCredentials(t, directory).RecordClusterID(1), PrepareRotation(directory), SwitchRotation(directory)))
	require.NoError(t, os.Remove(filepath.Join(directory, rotationFileName)))
	require.ErrorContains(t, FinishRotation(directory), "expected the step prepare")
}

func TestMissingStartupFileIsReported(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCredentials(directory))
	credentials := mustLoadCredentials(t, directory)
	pool := newBoundPool(t, credentials, 0)
	require.NoError(t, pool.BindCluster(1))
	require.NoError(t, credentials.CheckStartupFiles(), "a node with data needs no cluster ID")
	require.NoError(t, errors.Join(credentials.RecordClusterID(1), os.Remove(credentials.GetClusterIDPath())))
	require.ErrorIs(t, credentials.CheckStartupFiles(), ErrNoClusterID)
	writeCredentialFiles(t, directory, map[string][]byte{ClusterIDFileName: []byte("0000000000000002")})
	require.ErrorContains(t, credentials.CheckStartupFiles(), "names the cluster 0000000000000002")
	writeCredentialFiles(t, directory, map[string][]byte{ClusterIDFileName: []byte("0000000000000001"), tokenFileName: []byte("replaced")})
	require.NoError(t, credentials.CheckStartupFiles())
	writeCredentialFiles(t, directory, map[string][]byte{tokenFileName: nil})
	require.ErrorContains(t, credentials.CheckStartupFiles(), "admin-token is empty")
}
