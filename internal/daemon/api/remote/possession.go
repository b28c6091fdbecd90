package remote

import (
	"context"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Possession returns the node's signature of chain.PossessionDigest, unchecked.
func (r Node) Possession(ctx context.Context) (proof quorum.Signature, err error) {
	response, err := once[pb.StatusResponse](ctx, r, "Status", &pb.StatusRequest{})
	if err == nil {
		err = wire.Decode(response.GetPossession(), &proof)
	}
	return proof, err
}
