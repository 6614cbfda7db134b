package store

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// rawMessage is an encoded protobuf message.
type rawMessage struct{ data []byte }

// codec passes a rawMessage through unchanged and treats other messages as gRPC's own codec does.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(proto.Name)} }

func (current codec) Marshal(message any) (mem.BufferSlice, error) {
	if raw, isRaw := message.(*rawMessage); isRaw {
		return mem.BufferSlice{mem.SliceBuffer(raw.data)}, nil
	}
	return current.CodecV2.Marshal(message)
}

func (current codec) Unmarshal(data mem.BufferSlice, message any) error {
	raw, isRaw := message.(*rawMessage)
	if !isRaw {
		return current.CodecV2.Unmarshal(data, message)
	}
	raw.data = data.Materialize()
	return nil
}
