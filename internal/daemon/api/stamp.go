package api

import (
	"context"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

func (s server) Stamp(ctx context.Context, r *pb.StampRequest) (*pb.StampResponse, error) {
	d := new(convert.Decoder)
	stamped, err := answer[call.Stamped](ctx, s, d, call.Stamp{
		Digest:   convert.Decode[quorum.Hash](d, r.GetDigest()),
		Revision: convert.DecodeOrZero[quorum.Hash](d, r.GetRevision()),
	})
	if err != nil {
		return nil, err
	}
	return &pb.StampResponse{Stamp: wire.Encode(&stamped.Stamp), Revisions: convert.EncodeAll(stamped.Revisions)}, nil
}

func (s server) Seal(ctx context.Context, r *pb.SealRequest) (*pb.SealResponse, error) {
	d := new(convert.Decoder)
	best, err := answer[call.Sealing](ctx, s, d, call.Seal{
		Digest: convert.Decode[quorum.Hash](d, r.GetDigest()), Stamp: convert.Decode[chain.Stamp](d, r.GetStamp()),
		Revision: convert.DecodeOrZero[quorum.Hash](d, r.GetRevision()),
	})
	if err != nil {
		return nil, err
	}
	return &pb.SealResponse{Timestamp: wire.Encode(&best.Timestamp), Revisions: convert.EncodeAll(best.Revisions)}, nil
}

func (s server) StampLog(ctx context.Context, _ *pb.StampLogRequest) (*pb.StampLogResponse, error) {
	report, err := answer[call.LogReport](ctx, s, new(convert.Decoder), call.StampLog{})
	if err != nil {
		return nil, err
	}
	return &pb.StampLogResponse{Report: wire.Encode(&report)}, nil
}
