package api

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// sign returns the member's signature on a bare word of its own, or nil if the server has no key.
func (s server) sign(digest func(*chain.Network) quorum.Hash) []byte {
	if s.secret == nil {
		return nil
	}
	n := s.backend.Network()
	return new(n.Sign(s.secret, digest(n)))[:]
}

// signRefusal puts a signed refusal before the error with which a Send ends.
func (s server) signRefusal(r *pb.SendRequest, err error, respond func(*pb.SendResponse, bool) error) error {
	if refusal, ok := convert.RefusalOf(err); ok && s.secret != nil {
		signature := s.sign(func(n *chain.Network) quorum.Hash { return convert.RefusalDigest(n, r, refusal.Reason) })
		refused := &pb.Refusal{Reason: refusal.Reason, Signature: signature, Text: textOf(err)}
		refused.NotRead = errors.Is(err, mail.ErrNotRead)
		_ = respond(&pb.SendResponse{Stage: &pb.SendResponse_Refused{Refused: refused}}, false) // the call fails either way
	}
	return err
}

func textOf(err error) string {
	if refused, ok := errors.AsType[*connect.Error](err); ok {
		err = refused.Unwrap()
	}
	return strings.ToValidUTF8(err.Error(), "?")
}

// signCaughtUp returns a respond that signs when a Read has caught up.
func (s server) signCaughtUp(r *pb.ReadRequest, respond func(*pb.ReadResponse, bool) error) func(*pb.ReadResponse, bool) error {
	if s.secret == nil {
		return respond
	}
	n, transcript := s.backend.Network(), convert.NewTranscript(r)
	return func(response *pb.ReadResponse, last bool) error {
		if digest, caughtUp := transcript.Add(n, response); caughtUp {
			response.Signature = new(n.Sign(s.secret, digest))[:]
		}
		return respond(response, last)
	}
}
