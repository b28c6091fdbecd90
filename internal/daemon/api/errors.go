package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
)

// refuse turns a node's reason into what travels.
func refuse(err error) error {
	r, ok := convert.RefusalOf(err)
	var code connect.Code
	if !ok || code.UnmarshalText([]byte(r.Code)) != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	refused := connect.NewError(code, err)
	if detail, err := connect.NewErrorDetail(&pb.Refusal{Reason: r.Reason}); err == nil {
		refused.AddDetail(detail)
	}
	return refused
}

// reasonOf undoes refuse.
func reasonOf(err error) error {
	refused, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) {
		return err
	}
	var reason pb.Reason
	for _, detail := range refused.Details() {
		value, _ := detail.Value()
		if given, ok := value.(*pb.Refusal); ok {
			reason = given.GetReason()
		}
	}
	return convert.DecodeFailure(reason, refused.Message(), fmt.Errorf("the node answered %v", refused.Code()))
}
