package changelog

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// RegisterService adds the calls of other hosts. The server must also pass links to NewFrameHandler.
func (h *Host) RegisterService(registrar grpc.ServiceRegistrar) {
	pb.RegisterRaftServer(registrar, raftService{host: h})
}

type raftService struct {
	pb.UnimplementedRaftServer
	host *Host
}

// NewFrameHandler returns the receiver of one link of LinkProtocol. accepted is nil if this host has dialed it.
func (h *Host) NewFrameHandler(accepted Link) transport.FrameHandler {
	var envelope *pb.RaftEnvelope
	return func(encoded [][]byte) error {
		if h.context.Err() != nil || h.isFenced.Load() {
			return errHostStopped
		}
		if envelope == nil {
			envelope = &pb.RaftEnvelope{}
			if err := envelope.UnmarshalVT(encoded[0]); err != nil {
				return err
			}
			if err := h.acceptEnvelope(envelope); err != nil {
				return err
			}
			if accepted != nil && envelope.AcceptsMessages {
				h.messenger.addReverseLink(envelope.Sender, accepted)
			}
			encoded = encoded[1:]
		}
		if err := h.refuseIfFenced(envelope.Sender); err != nil {
			return err
		}
		return h.receiveMessages(envelope.Sender, encoded)
	}
}

func (h *Host) receiveMessages(origin *pb.RaftIncarnation, encoded [][]byte) error {
	messages := make([]*pb.RaftMessage, len(encoded))
	for i, data := range encoded {
		messages[i] = &pb.RaftMessage{}
		if err := messages[i].UnmarshalVT(data); err != nil {
			return err
		}
	}
	// Without a timeout, a full disk would retain a receiver for every link that its peers gave up.
	if slices.ContainsFunc(messages, isAppendWithEntries) && !h.wal.WaitForCapacity(h.timing.ConvertToDuration(h.timing.ElectionTicks)) {
		messages = slices.DeleteFunc(messages, isAppendWithEntries)
	}
	for _, message := range messages {
		h.receiveMessage(origin, message)
	}
	h.messenger.flushMessages()
	return nil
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

func (s raftService) InstallSnapshot(stream pb.Raft_InstallSnapshotServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	if err := s.host.acceptEnvelope(header.GetEnvelope()); err != nil {
		return err
	}
	group := s.host.GetGroup(GroupID(header.GroupId))
	if group == nil || group.memberID != memberID(header.ToMemberId) {
		return apierror.New(apierror.ReplicaNotReady, "the node has no member %x of group %d", header.ToMemberId, header.GroupId)
	}
	if err := s.host.runTask(stream.Context(), func() error { return group.snapshots.receiveSnapshot(header, stream) }); err != nil {
		return err
	}
	return stream.Send(&pb.RaftSnapshotProgress{})
}

func (s raftService) CreateReplica(_ context.Context, request *pb.RaftCreateReplicaRequest) (*pb.RaftCreateReplicaResponse, error) {
	if err := s.host.acceptEnvelope(request.Envelope); err != nil {
		return nil, err
	}
	member, err := s.host.createReplica(NodeID(request.Envelope.Sender.GetNodeId()), GroupID(request.GroupId), request.Membership)
	if err != nil {
		return nil, err
	}
	return &pb.RaftCreateReplicaResponse{MemberId: uint64(member)}, nil
}

func (s raftService) Probe(_ context.Context, envelope *pb.RaftEnvelope) (*pb.RaftProbeResponse, error) {
	if salvaged := s.host.config.SalvagedLog; salvaged != nil && salvaged.Owner.GetNodeId() == envelope.RecipientNodeId {
		return &pb.RaftProbeResponse{SalvagedLog: salvaged}, nil
	}
	if err := s.host.openEnvelope(envelope); err != nil {
		return nil, err
	}
	isUnproven := envelope.Sender.GetNodeId() == envelope.RecipientNodeId &&
		slices.ContainsFunc(s.host.GetGroups(), func(group *Group) bool { return group.GetStatus().Unproven })
	return &pb.RaftProbeResponse{
		Incarnation: uint64(s.host.incarnations.own), IsStopping: s.host.isStopping.Load(), IsUnproven: isUnproven,
		IsSenderUnreachable: s.host.reachability.hasFailedProbe(NodeID(envelope.Sender.GetNodeId())),
	}, nil
}

func (s raftService) DepositToken(_ context.Context, request *pb.RaftDepositTokenRequest) (*pb.RaftEmpty, error) {
	if err := s.host.acceptEnvelope(request.Envelope); err != nil {
		return nil, err
	}
	s.host.heldTokens.StoreToken(NodeID(request.Envelope.Sender.GetNodeId()), request.Token)
	return &pb.RaftEmpty{}, nil
}
