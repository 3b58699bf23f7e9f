package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
)

func TestDownloadIsCompleteOrFails(t *testing.T) {
	const protocol = "test-download"
	content := bytes.Repeat([]byte("0123456789abcdefg"), 100_000)
	credentials := transporttest.CreateCredentials(t)
	address := transporttest.StartServer(t, credentials, func(server grpc.ServiceRegistrar) {
		server.(*transport.Server).RegisterDownloadService(protocol, func(ctx context.Context, request []byte, response io.Writer) error {
			_, err := response.Write(content)
			if bytes.HasSuffix(request, []byte("silent")) {
				<-ctx.Done()
			}
			if bytes.HasSuffix(request, []byte("fails")) {
				return io.ErrClosedPipe
			}
			return err
		})
	})
	pool := transport.NewPool(credentials)
	defer pool.Close()
	for _, c := range []struct {
		name          string
		readTimeout   time.Duration
		expectedError error
	}{
		{"first", time.Minute, nil}, {"reused", time.Minute, nil}, {"fails", time.Minute, io.ErrUnexpectedEOF},
		{"silent", 50 * time.Millisecond, os.ErrDeadlineExceeded}, {"after failures", time.Minute, nil},
	} {
		var received bytes.Buffer
		err := pool.Download(t.Context(), transport.Target{Address: address}, protocol, &pb.RoundInterval{Org: c.name}, c.readTimeout, func(response io.Reader) error {
			_, err := received.ReadFrom(response)
			return err
		})
		if !errors.Is(err, c.expectedError) || err == nil && !bytes.Equal(received.Bytes(), content) {
			t.Errorf("%s: %d of %d bytes and error %v, expected error %v", c.name, received.Len(), len(content), err, c.expectedError)
		}
	}
}
