package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/web"
)

const mapHelp = `Serve a live map of a network on this machine, until Ctrl-C. It sends no mail, changes
nothing and needs no identity. It shows up to 64 sections: those under a prefix such
as 01, or that of an identity, and by default all.

The sections, their newest keys, their members and any forks are verified. Each node's
state, and the older keys, are on the nodes' word. While the page is open, it asks
each node for its status every few seconds.`

func mapCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "map [PREFIX | IDENTITY]", Short: "Show a network in the browser", Long: mapHelp, Args: cobra.MaximumNArgs(1),
	}
	h := a.newHome(cmd)
	h.networkFlag(cmd)
	cmd.Flags().StringArrayVar(&h.nodes, "node", nil, "API `URL` of a node to start from, besides the anchors; may be repeated")
	cmd.ValidArgsFunction = h.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		if err := serveMap(ctx, h, args); ctx.Err() == nil {
			return err
		}
		return nil
	}
	return cmd
}

func serveMap(ctx context.Context, h *home, args []string) error {
	scope, err := scopeOf(h, args)
	if err != nil {
		return err
	}
	network, err := h.network()
	if err != nil {
		return err
	}
	c, err := client.Open(client.Config{Network: network, Nodes: h.nodes})
	if err != nil {
		return err
	}
	defer c.Close()
	connecting, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := h.connect(connecting, c); err != nil {
		return err
	}
	page, err := web.Watch(c, network, scope)
	if err != nil {
		return err
	}
	defer page.Close()
	err = h.print(map[string]string{"map": page.URL}, func(w io.Writer) { fmt.Fprintln(w, "Watch it live:", page.URL) })
	if err != nil {
		return err
	}
	return c.Wait(ctx)
}
