package changelog

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/pb"
)

// lane selects one of the two streams to a node, so that heartbeats, votes, acknowledgements and read
// barriers never queue behind entries.
type lane int

const (
	controlLane lane = iota
	appendLane
)

const (
	maxControlQueueBytes = 8 << 20
	maxAppendQueueBytes  = 128 << 20
	// maxBatchBytes bounds a batch, except for its last message.
	maxBatchBytes = 1 << 20
	// messageOverheadBytes approximates the memory of a queued message beyond its encoding.
	messageOverheadBytes = 256
)

type queueKey struct {
	nodeID NodeID
	lane   lane
}

type queuedMessage struct {
	message *pb.RaftMessage
	size    int
}

// sendQueue holds the messages for one stream. It exists while its goroutine runs.
type sendQueue struct {
	messages    []queuedMessage
	queuedBytes int
	hasMessages chan struct{}
}

// nodeAddress is the address that a node last reported as its own.
type nodeAddress struct {
	reported string
	// prefersResolver alternates on each failure, since either source may be out of date.
	prefersResolver bool
}

// transport sends messages in batches, and drops them when a node is unreachable or slow.
type transport struct {
	host      *Host
	mutex     sync.Mutex
	queues    map[queueKey]*sendQueue
	addresses map[NodeID]nodeAddress
}

func newTransport(host *Host) *transport {
	return &transport{host: host, queues: map[queueKey]*sendQueue{}, addresses: map[NodeID]nodeAddress{}}
}

// sendMessage queues message without blocking. It returns false if the queue is full.
func (t *transport) sendMessage(nodeID NodeID, lane lane, message *pb.RaftMessage) bool {
	key, size, limit := queueKey{nodeID, lane}, message.SizeVT()+messageOverheadBytes, maxControlQueueBytes
	if lane == appendLane {
		limit = maxAppendQueueBytes
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	if queue == nil {
		queue = &sendQueue{hasMessages: make(chan struct{}, 1)}
		t.queues[key] = queue
		t.host.startGoroutine(func() { t.runQueue(key, queue) })
	}
	if queue.queuedBytes >= limit {
		return false
	}
	queue.messages = append(queue.messages, queuedMessage{message, size})
	queue.queuedBytes += size
	select {
	case queue.hasMessages <- struct{}{}:
	default:
	}
	return true
}

// runQueue ends with the stream's first error, and discards the queue. Raft repeats what matters.
func (t *transport) runQueue(key queueKey, queue *sendQueue) {
	err := t.streamBatches(key.nodeID, queue)
	t.host.config.Logger.Debug("stream ended", "node", key.nodeID, "error", err)
	t.reportFailure(key.nodeID)
	t.host.suspectNode(key.nodeID)
	t.host.waitForTicks(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.queues, key)
}

func (t *transport) streamBatches(nodeID NodeID, queue *sendQueue) error {
	client, envelope, err := t.connectToNode(nodeID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(t.host.context)
	defer cancel()
	stream, err := client.Send(ctx)
	if err != nil {
		return err
	}
	// The recipient responds only to end the stream. Noticing that at once saves the next batch.
	ended := make(chan error, 1)
	t.host.startGoroutine(func() { ended <- stream.RecvMsg(&pb.RaftEmpty{}) })
	for {
		select {
		case <-queue.hasMessages:
		case err := <-ended:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
		for messages := t.takeMessages(queue); len(messages) > 0; messages = t.takeMessages(queue) {
			if err := stream.Send(&pb.RaftBatch{Envelope: envelope, Messages: messages}); err != nil {
				return err
			}
		}
	}
}

func (t *transport) takeMessages(queue *sendQueue) (messages []*pb.RaftMessage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batchBytes := 0
	for len(messages) < len(queue.messages) && batchBytes < maxBatchBytes {
		next := queue.messages[len(messages)]
		messages, batchBytes = append(messages, next.message), batchBytes+next.size
	}
	queue.messages = slices.Delete(queue.messages, 0, len(messages))
	queue.queuedBytes -= batchBytes
	return messages
}

// connectToNode returns a client for the probable address of a node, and the envelope for requests.
func (t *transport) connectToNode(nodeID NodeID) (pb.RaftClient, *pb.RaftEnvelope, error) {
	config := &t.host.config
	t.mutex.Lock()
	known := t.addresses[nodeID]
	t.mutex.Unlock()
	address := known.reported
	if resolved, isPresent := config.ResolveAddress(nodeID); isPresent && (address == "" || known.prefersResolver) {
		address = resolved
	}
	if address == "" {
		return nil, nil, fmt.Errorf("node %d has no known address", nodeID)
	}
	connection, err := config.Dial(address)
	if err != nil {
		return nil, nil, err
	}
	envelope := &pb.RaftEnvelope{SenderNodeId: uint64(config.NodeID), SenderAddress: config.Address, RecipientNodeId: uint64(nodeID)}
	return pb.NewRaftClient(connection), envelope, nil
}

func (t *transport) reportFailure(nodeID NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.addresses[nodeID]
	known.prefersResolver = !known.prefersResolver
	t.addresses[nodeID] = known
}

// acceptEnvelope checks that a request is for this node, and records the sender's address.
func (t *transport) acceptEnvelope(envelope *pb.RaftEnvelope) error {
	if recipient := NodeID(envelope.GetRecipientNodeId()); recipient != t.host.config.NodeID {
		return fmt.Errorf("the request is for node %d, but this is node %d", recipient, t.host.config.NodeID)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addresses[NodeID(envelope.SenderNodeId)] = nodeAddress{reported: envelope.SenderAddress}
	return nil
}
