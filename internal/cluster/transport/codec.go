package transport

import (
	"fmt"

	"google.golang.org/grpc/mem"
)

// Message is implemented by every type of package pb.
type Message interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// bufferPool has a class for every power of two. A pool clears a whole buffer before it hands it out,
// and gRPC's default one has no class between 32 KiB and 1 MiB.
var bufferPool = mem.NewTieredBufferPool(2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20, 2<<20)

// codec is the protobuf wire format through generated code instead of reflection.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	typed, ok := value.(Message)
	if !ok {
		return nil, fmt.Errorf("message type %T has no MarshalVT method", value)
	}
	if size := typed.SizeVT(); !mem.IsBelowBufferPoolingThreshold(size) {
		// gRPC returns the buffer to the pool once it is written.
		buffer := bufferPool.Get(size)
		_, err := typed.MarshalToSizedBufferVT(*buffer)
		return mem.BufferSlice{mem.NewBuffer(buffer, bufferPool)}, err
	}
	encoded, err := typed.MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	typed, ok := value.(Message)
	if !ok {
		return fmt.Errorf("message type %T has no UnmarshalVT method", value)
	}
	// UnmarshalVT copies every string and byte slice, so the buffer can be reused.
	buffer := data.MaterializeToBuffer(bufferPool)
	defer buffer.Free()
	return typed.UnmarshalVT(buffer.ReadOnlyData())
}
