package changelog

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/pb"
)

// RegisterService adds the service through which hosts talk to each other. The server must accept
// messages of 2 MiB more than the largest proposal.
func (h *Host) RegisterService(registrar grpc.ServiceRegistrar) {
	pb.RegisterRaftServer(registrar, raftService{host: h})
}

type raftService struct {
	pb.UnimplementedRaftServer
	host *Host
}

// receiveUnlessCanceled runs receive, which reads from a server stream, until ctx ends. The handler must
// then return, since nothing else on the server interrupts Recv.
func receiveUnlessCanceled[Value any](ctx context.Context, receive func() (Value, error)) (none Value, _ error) {
	var value Value
	ended := make(chan error, 1)
	go func() {
		var err error
		value, err = receive()
		ended <- err
	}()
	select {
	case err := <-ended:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// Send returns when the host stops, even if the sender is idle, so that the server can stop too.
func (s raftService) Send(stream pb.Raft_SendServer) error {
	_, err := receiveUnlessCanceled(s.host.context, func() (any, error) { return nil, s.receiveBatches(stream) })
	return err
}

func (s raftService) receiveBatches(stream pb.Raft_SendServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := s.host.transport.acceptEnvelope(batch.Envelope); err != nil {
			return err
		}
		if slices.ContainsFunc(batch.Messages, isAppendWithEntries) {
			s.host.wal.WaitForCapacity()
		}
		for _, message := range batch.Messages {
			s.host.receiveMessage(message)
		}
	}
}

func (s raftService) InstallSnapshot(stream pb.Raft_InstallSnapshotServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	if err := s.host.transport.acceptEnvelope(header.GetEnvelope()); err != nil {
		return err
	}
	group := s.host.GetGroup(GroupID(header.GroupId))
	if group == nil || group.memberID != memberID(header.ToMemberId) {
		return apierror.New(apierror.ReplicaNotReady, "the node has no member %x of group %d", header.ToMemberId, header.GroupId)
	}
	err = group.receiveSnapshot(header, func() ([]byte, error) {
		chunk, err := stream.Recv()
		return chunk.GetData(), err
	})
	if err != nil {
		return err
	}
	return stream.SendAndClose(&pb.RaftEmpty{})
}

func (s raftService) CreateReplica(_ context.Context, request *pb.RaftCreateReplicaRequest) (*pb.RaftCreateReplicaResponse, error) {
	if err := s.host.transport.acceptEnvelope(request.Envelope); err != nil {
		return nil, err
	}
	member, err := s.host.createReplica(GroupID(request.GroupId), request.Membership)
	if err != nil {
		return nil, err
	}
	return &pb.RaftCreateReplicaResponse{MemberId: uint64(member)}, nil
}
