package api

import (
	"context"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
)

func (s server) Survey(ctx context.Context, r *pb.SurveyRequest) (*pb.SurveyResponse, error) {
	d := new(convert.Decoder)
	surveyed, err := answer[call.Surveyed](ctx, s, d, convert.Decode[call.Survey](d, r.GetQuestion()))
	if err != nil {
		return nil, err
	}
	return &pb.SurveyResponse{Answer: wire.Encode(&surveyed)}, nil
}

func (s server) Rescue(ctx context.Context, r *pb.RescueRequest) (*pb.RescueResponse, error) {
	d := new(convert.Decoder)
	if _, err := answer[call.Done](ctx, s, d, convert.Decode[call.Rescue](d, r.GetEntries())); err != nil {
		return nil, err
	}
	return &pb.RescueResponse{}, nil
}
