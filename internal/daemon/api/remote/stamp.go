package remote

import (
	"context"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
)

// Stamp makes a call.Stamp.
func (r Node) Stamp(ctx context.Context, request call.Stamp) (call.Stamped, error) {
	encoded := &pb.StampRequest{Digest: request.Digest[:], Revision: request.Revision[:]}
	response, err := once[pb.StampResponse](ctx, r, "Stamp", encoded)
	if err != nil {
		return call.Stamped{}, err
	}
	d := new(convert.Decoder)
	stamped := call.Stamped{
		Stamp:     convert.Decode[chain.LoggedStamp](d, response.GetStamp()),
		Revisions: convert.DecodeRevisions(d, response.GetRevisions()),
	}
	return stamped, d.Err
}

// Seal makes a call.Seal.
func (r Node) Seal(ctx context.Context, request call.Seal) (call.Sealing, error) {
	response, err := once[pb.SealResponse](ctx, r, "Seal", &pb.SealRequest{
		Digest: request.Digest[:], Stamp: wire.Encode(&request.Stamp), Revision: request.Revision[:],
	})
	if err != nil {
		return call.Sealing{}, err
	}
	d := new(convert.Decoder)
	best := call.Sealing{
		Timestamp: convert.Decode[chain.Timestamp](d, response.GetTimestamp()),
		Revisions: convert.DecodeRevisions(d, response.GetRevisions()),
	}
	return best, d.Err
}

// StampLog makes a call.StampLog.
func (r Node) StampLog(ctx context.Context) (call.LogReport, error) {
	response, err := once[pb.StampLogResponse](ctx, r, "StampLog", &pb.StampLogRequest{})
	if err != nil {
		return call.LogReport{}, err
	}
	d := new(convert.Decoder)
	report := convert.Decode[call.LogReport](d, response.GetReport())
	return report, d.Err
}
