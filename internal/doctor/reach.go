package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// line is a way to call nodes, as a stranger.
type line struct {
	stranger *transport.Identity
	web      *api.Transport
}

func newLine(network *chain.Network) (line, error) {
	stranger, err := transport.NewIdentity(network.ID, quorum.GenerateSecret())
	return line{stranger, api.NewTransport()}, err
}

// caller dials a running node and its section, as a stranger would.
type caller struct {
	line           // for what the operator has given
	guarded line   // for what other nodes have named
	url     string // at which the node was asked
	status  call.Status
	// outside says that this is not the node's own machine. Many routers cannot be dialled
	// from inside, so there a failure to reach an admitted node is only a warning.
	outside bool
}

func newCaller(network *chain.Network) (*caller, error) {
	given, err := newLine(network)
	if err != nil {
		return nil, err
	}
	guarded, err := newLine(network)
	if err != nil {
		return nil, err
	}
	guarded.stranger.Guard = inward.ForClient(network)
	guarded.web = api.NewTransportDialing(inward.Refusing(network).DialContext)
	return &caller{line: given, guarded: guarded}, nil
}

func (c *caller) close() {
	c.web.CloseIdleConnections()
	c.guarded.web.CloseIdleConnections()
}

// lineTo returns the line to a host that the node has named for itself. A node on another machine may be anybody's.
func (c *caller) lineTo(host string) line {
	if c.outside && host != hostOf(c.url) {
		return c.guarded
	}
	return c.line
}

func hostOf(api string) string {
	parsed, err := url.Parse(api)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}

// ExamineFromOutside checks from another machine that the node with its API at url
// answers where its section lists it. It fails only if no node answers at url.
func ExamineFromOutside(ctx context.Context, network *chain.Network, url string) ([]Finding, error) {
	c, err := newCaller(network)
	if err != nil {
		return nil, err
	}
	defer c.close()
	c.outside = true
	if err := c.ask(ctx, url); err != nil {
		return nil, err
	}
	return runAll(ctx, c.inbound, c.api, c.section), nil
}

func (c *caller) ask(ctx context.Context, url string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.url = url
	c.status, err = api.NewRemote(c.web, url).Status(ctx)
	return err
}

// findOwn asks at each URL until a directory's node answers. If its key cannot be read, any node is taken for it.
func (c *caller) findOwn(ctx context.Context, dir node.Dir, urls []string) error {
	secret, unknown := node.ReadKey(dir.KeyFile())
	var failures []string
	for _, url := range urls {
		switch err := c.ask(ctx, url); {
		case err != nil:
			failures = append(failures, fmt.Sprintf("no node answers at %s: %v", url, err))
		case unknown == nil && c.status.Node.Key != secret.Public():
			failures = append(failures, "another node answers at "+url)
		default:
			return nil
		}
	}
	c.status = call.Status{}
	return errors.New(strings.Join(failures, "; "))
}

// listed returns the contact that others use: the one in the census or in a later move, or until there is one, the node's own.
func (c *caller) listed() (contact chain.Contact, admitted bool) {
	if node, ok := c.status.Census.Find(c.status.Node.Key); ok {
		return c.status.Moves.Apply([]chain.Node{node})[0].Contact, true
	}
	return c.status.Node.Contact, false
}

func (c *caller) unreachable(check, address string, err error, hint string) Finding {
	detail := fmt.Sprintf("its section lists it at %s, but from here: %v", address, err)
	if _, admitted := c.listed(); !admitted {
		detail = fmt.Sprintf("the node does not answer at %s from here: %v", address, err)
	}
	if c.outside {
		return Finding{check, Failed, detail, hint}
	}
	return Finding{check, Warning, detail, "a router may only be refusing calls from inside, so run `lanternet doctor --node URL` on a machine outside; if that fails, " + hint}
}

func (c *caller) inbound(ctx context.Context) Finding {
	contact, admitted := c.listed()
	endpoint := contact.Endpoint
	host, port, _ := net.SplitHostPort(endpoint)
	hint := fmt.Sprintf("open or forward TCP port %s, and set --endpoint to the machine's public address", port)
	err := c.lineTo(host).stranger.Check(ctx, contact)
	ip, own := net.ParseIP(host), c.status.Node.Endpoint
	switch {
	case err != nil && own != endpoint:
		return Finding{"inbound", Failed, fmt.Sprintf("the node calls itself %s, but its section lists it at %s: %v", own, endpoint, err), movedHint}
	case own != endpoint:
		return Finding{"inbound", Warning, fmt.Sprintf("the node answers at %s, where its section lists it, but calls itself %s", endpoint, own), movedHint}
	case !admitted && c.status.Admission.Awaits == call.AwaitsTime && (err == nil || !c.outside):
		return Finding{"inbound", OK, fmt.Sprintf("the anchors reach the node at %s, and it waits for its ticket", endpoint), ""}
	case err != nil && admitted:
		return c.unreachable("inbound", endpoint, err, hint)
	case err != nil:
		return Finding{"inbound", Failed, fmt.Sprintf("the node does not answer at %s: %v", endpoint, err), hint}
	case admitted:
		return Finding{"inbound", OK, fmt.Sprintf("the node answers at %s, where its section lists it", endpoint), ""}
	case ip.IsPrivate() || ip.IsLoopback():
		return Finding{"inbound", Warning, fmt.Sprintf("it is not admitted yet, and %s is a private address", endpoint), hint}
	}
	if c.outside {
		hint = "see `lanternet status`"
	}
	return Finding{"inbound", Warning, fmt.Sprintf("the node answers at %s from here, but no section has admitted it yet", endpoint), hint}
}

const movedHint = "a node that has moved tells its section within seconds, and the next handover lists it anew; if this lasts, check --endpoint and --api-url"

func (c *caller) api(ctx context.Context) Finding {
	contact, admitted := c.listed()
	where := contact.API
	if admitted {
		where += ", where its section lists it"
	}
	if contact.API == "" {
		return Finding{"api", Warning, "its section lists no API for it, so it serves no applications", ""}
	}
	status, err := api.NewRemote(c.lineTo(hostOf(contact.API)).web, contact.API).Status(ctx)
	switch {
	case err != nil:
		return c.unreachable("api", contact.API, err, "open or forward that port: applications talk to their own section's members")
	case status.Node.Key != contact.Key:
		return Finding{"api", Failed, "another node answers at " + where, movedHint}
	}
	return Finding{"api", OK, "the node answers at " + where, ""}
}

// section gives the node's own count of its section, and dials each other member where the census lists it.
func (c *caller) section(ctx context.Context) Finding {
	if c.status.Stalled > 0 {
		return Finding{"section", Failed, "the node counts as down, since its disk has stalled", StalledHint}
	}
	if _, admitted := c.listed(); !admitted {
		return Finding{"section", Warning, "not checked, as no section has admitted the node yet", ""}
	}
	members := c.status.Members()
	silent := make([]string, len(members))
	var group sync.WaitGroup
	for i, member := range members {
		group.Go(func() {
			if member.Key != c.status.Node.Key && c.guarded.stranger.Check(ctx, member.Contact) != nil {
				silent[i] = member.Endpoint
			}
		})
	}
	group.Wait()
	silent = slices.DeleteFunc(silent, func(endpoint string) bool { return endpoint == "" })

	// A member that has moved may still dial out, and so be up for the node and yet not answer here.
	count := c.status.Headcount()
	count.Up = min(count.Up, count.Members-len(silent))
	detail := count.String()
	if len(silent) > 0 {
		detail += "; no answer at " + strings.Join(silent, ", ")
	}
	switch {
	case count.Short():
		return Finding{"section", Failed, detail, "unless this machine is cut off, the section takes nothing new until enough members are back at those addresses"}
	case c.status.Room.Refusal != "":
		return Finding{"section", Failed, detail + ", but " + c.status.Room.Refusal, NoRoomHint}
	case c.status.Unconfirmed:
		return Finding{"section", Warning, detail + ", but no neighbour has confirmed its key", "see `lanternet status`"}
	case count.Up < count.Members:
		return Finding{"section", Warning, detail, ""}
	case !c.status.Stage.Ready():
		return Finding{"section", Warning, fmt.Sprintf("%s, but the node is not ready: %s", detail, c.status.Stage), "see `lanternet status`"}
	case c.status.Lacks != "":
		return Finding{"section", Warning, fmt.Sprintf("%s, but the node is still copying the section's %s", detail, c.status.Lacks), ""}
	}
	return Finding{"section", OK, detail, ""}
}

// StalledHint says what to do about a node whose disk has stalled.
const StalledHint = "check the disk and the kernel's log; the node goes on by itself once the disk answers"

// NoRoomHint says what to do about a node or a section that refuses mail for lack of room.
const NoRoomHint = "free some space or raise `disk`, on each member that is full; a restart alone does not help"
