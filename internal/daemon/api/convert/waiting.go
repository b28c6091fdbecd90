package convert

import (
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// EncodeWaiting returns the protobuf form of a word to wait.
func EncodeWaiting(e call.Waiting) *pb.Waiting {
	waiting := &pb.Waiting{Full: e.Full}
	if e.Busy != nil {
		waiting.Busy = wire.Encode(e.Busy)
	}
	return waiting
}

func decodeWaiting(d *Decoder, waiting *pb.Waiting) call.Waiting {
	e := call.Waiting{Full: waiting.GetFull()}
	if len(waiting.GetBusy()) > 0 {
		e.Busy = new(Decode[mail.Busy](d, waiting.GetBusy()))
	}
	return e
}
