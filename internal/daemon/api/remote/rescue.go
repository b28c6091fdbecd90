package remote

import (
	"context"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
)

// Survey makes that call.
func (r Node) Survey(ctx context.Context, request call.Survey) (surveyed call.Surveyed, err error) {
	response, err := once[pb.SurveyResponse](ctx, r, "Survey", &pb.SurveyRequest{Question: wire.Encode(&request)})
	if err != nil {
		return surveyed, err
	}
	err = wire.Decode(response.GetAnswer(), &surveyed)
	return surveyed, err
}

// Rescue makes that call.
func (r Node) Rescue(ctx context.Context, request call.Rescue) error {
	_, err := once[pb.RescueResponse](ctx, r, "Rescue", &pb.RescueRequest{Entries: wire.Encode(&request)})
	return err
}
