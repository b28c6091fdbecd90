package gateway

import (
	"context"
	"net/http"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
)

func (g *Gateway) serveMailbox(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := patience.WithTimeout(r.Context(), defaultWait)
	defer cancel()
	box, err := g.client.Mailbox(ctx)
	if err != nil {
		return problem{err, http.StatusServiceUnavailable}
	}
	reply(w, http.StatusOK, box)
	return nil
}

// aboutSender serves a call that does something about the sender in its path.
func aboutSender(do func(context.Context, client.Identity) error) route {
	return func(w http.ResponseWriter, r *http.Request) error {
		sender, err := client.ParseIdentity(r.PathValue("sender"))
		if err != nil {
			return problem{err, http.StatusBadRequest}
		}
		ctx, cancel := patience.WithTimeout(r.Context(), defaultWait)
		defer cancel()
		if err := do(ctx, sender); err != nil {
			return problem{err, http.StatusServiceUnavailable}
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
}

func (g *Gateway) discard(ctx context.Context, sender client.Identity) error {
	if err := g.client.Discard(ctx, func(from client.Identity) bool { return from == sender }); err != nil {
		return err
	}
	return g.sift(ctx)
}

func (g *Gateway) block(ctx context.Context, sender client.Identity) error {
	if err := g.client.Block(ctx, sender); err != nil {
		return err
	}
	return g.sift(ctx)
}
