package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/node"
	"github.com/lanternet/lanternet/quorum"
)

const networkInitHelp = `Start a new network, with this node as a founder, and write its network file.

This node is also an anchor: its node key signs the checkpoints that newcomers
start from, so keep a copy of it. The anchors are fixed for the network's life.
To have several anchors or founders, run "lanternet network contact" on each of
the others first.`

func (a *app) networkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "network", Short: "Start a new network", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }, // or a mistyped subcommand would succeed
	}
	cmd.AddCommand(a.networkInitCommand(), a.networkFoundCommand(), a.networkContactCommand())
	return cmd
}

func (a *app) networkInitCommand() *cobra.Command {
	var dir string
	var anchors, founders []string
	var founder chain.Contact
	charter := chain.Charter{Params: chain.DefaultParams()}
	cmd := &cobra.Command{
		Use: "init NAME", Short: "Write the network file of a new network", Long: networkInitHelp, Args: cobra.ExactArgs(1),
		Example: "  lanternet network init ours --endpoint node.example.org:7420",
		RunE: func(_ *cobra.Command, args []string) error {
			charter.Name = args[0]
			for _, anchor := range anchors {
				contact, err := parseAnchor(anchor)
				if err != nil {
					return fail(exitUsage, err, "run `lanternet network contact` on that machine")
				}
				charter.Anchors = append(charter.Anchors, contact)
			}
			for _, text := range founders {
				contact, err := parseAnchor(text)
				if err != nil {
					return fail(exitUsage, err, "run `lanternet network contact` on that machine")
				}
				charter.Founders = append(charter.Founders, founderAt(contact))
			}
			return a.found(node.Dir(dir), founder, charter)
		},
	}
	dirFlag(cmd, &dir)
	endpointFlag(cmd, &founder)
	f, p := cmd.Flags(), &charter.Params
	f.StringArrayVar(&anchors, "anchor", nil, "a further anchor, as `key@host:port`, with ,URL unless its API is at port "+apiPort+"; may be repeated")
	f.StringArrayVar(&founders, "founder", nil, "a further founder, as `key@host:port`, written like an anchor; may be repeated")
	f.IntVar(&charter.Threshold, "threshold", 0, "how many anchors make a checkpoint (default: most of them)")
	f.DurationVar(&p.Lifetime, "lifetime", p.Lifetime, "how long a section's key is trusted")
	f.DurationVar(&p.Renewal, "renewal", p.Renewal, "the age at which a section replaces its key")
	f.DurationVar(&p.Batch, "batch", p.Batch, "how long a join, or one eviction, may wait to share a handover")
	f.IntVar(&p.Difficulty, "difficulty", p.Difficulty, "`bits` of work that a node does for its address")
	return cmd
}

func endpointFlag(cmd *cobra.Command, contact *chain.Contact) {
	cmd.Flags().StringVar(&contact.Endpoint, "endpoint", "", "`host:port` at which other nodes reach this one")
	_ = cmd.MarkFlagRequired("endpoint") // the flag exists
	cmd.Flags().StringVar(&contact.API, "api-url", "", "`URL` at which applications reach this node (default: port "+apiPort+" of the endpoint's host)")
}

func defaultAPI(endpoint string) string {
	host, _, _ := net.SplitHostPort(endpoint)
	return "http://" + net.JoinHostPort(host, apiPort)
}

// parseAnchor gives every anchor an API, since a new client starts from whichever of them answers.
func parseAnchor(text string) (chain.Contact, error) {
	text, api, _ := strings.Cut(text, ",")
	contact, err := parseContact(text)
	contact.API = cmp.Or(api, defaultAPI(contact.Endpoint))
	return contact, err
}

func formatAnchor(contact chain.Contact) string {
	if contact.API == defaultAPI(contact.Endpoint) {
		return formatContact(contact)
	}
	return formatContact(contact) + "," + contact.API
}

// identify fills in a contact's key from a directory, making the key if need be.
func identify(dir node.Dir, contact *chain.Contact) error {
	host, _, err := net.SplitHostPort(contact.Endpoint)
	if err != nil || host == "" || max(len(contact.Endpoint), len(contact.API)) > chain.MaxEndpoint {
		return fail(exitUsage, fmt.Errorf("%q is not a host and port", contact.Endpoint), "give one such as node.example.org:%s", peerPort)
	}
	contact.API = cmp.Or(contact.API, defaultAPI(contact.Endpoint))
	secret, err := dir.Identity()
	if err == nil {
		contact.Key = secret.Public()
	}
	return err
}

func founderAt(contact chain.Contact) chain.Node {
	return chain.Node{Contact: contact, Address: address.Address(contact.Key)}
}

func (a *app) found(dir node.Dir, founder chain.Contact, charter chain.Charter) error {
	if err := identify(dir, &founder); err != nil {
		return err
	}
	charter.Founded = chain.Millis(time.Now())
	charter.Founders = append([]chain.Node{founderAt(founder)}, charter.Founders...)
	charter.Anchors = append([]chain.Contact{founder}, charter.Anchors...)
	if charter.Threshold == 0 {
		charter.Threshold = len(charter.Anchors)/2 + 1
	}
	network, err := chain.NewNetwork(charter, quorum.Ed25519())
	if err != nil {
		return fail(exitUsage, err, "see `lanternet network init --help`")
	}
	if err := seatFounder(dir, network); err != nil {
		return err
	}
	return a.print(map[string]any{"network": network.ID, "file": dir.NetworkFile()}, func(w io.Writer) {
		fmt.Fprintf(w, "founded network %q (%.8s)\n\n", network.Name, network.ID)
		fmt.Fprintf(w, "Start this node within %s:\n  lanternet node --dir %s\n", span(network.Params.Lifetime), dir)
		if len(network.Founders) > 1 {
			fmt.Fprintln(w, "Each other founder must, before its first start, run:\n  lanternet network found network.json")
		}
		fmt.Fprintf(w, "Give %s to others, who join with:\n  lanternet node --network network.json\n", dir.NetworkFile())
	})
}

func (a *app) networkContactCommand() *cobra.Command {
	var dir string
	var contact chain.Contact
	cmd := &cobra.Command{
		Use: "contact", Short: "Print a node's key@host:port, making its key if need be", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := identify(node.Dir(dir), &contact); err != nil {
				return err
			}
			text := formatAnchor(contact)
			return a.print(map[string]string{"contact": text}, func(w io.Writer) { fmt.Fprintln(w, text) })
		},
	}
	dirFlag(cmd, &dir)
	endpointFlag(cmd, &contact)
	return cmd
}
