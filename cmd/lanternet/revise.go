package main

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

const networkReviseHelp = `Draft the next revision of the network file, for the offline keys to sign.

With no flags it only renews the file for another year. Do that well before it
expires, since nobody can join or start afterwards. Then take the draft to each
offline key ("lanternet network sign"), and hand it to any node ("lanternet
network publish").

Draft from a running node's file, which has every revision so far, and never let
two drafts with one number be signed.

The draft seals the anchors' logs of stamps, so it asks them for their heads.

A change of the anchors or of the tickets' limits deals new keys for drawing places.
Make such a draft on a machine that you trust as you do the offline keys.`

// defaultOverlap leaves time to gather signatures, and for the revision to reach every node.
const defaultOverlap = 7 * 24 * time.Hour

// takeoverShare keeps the last seventh of an overlap for the new anchors to stamp the old ones' logs.
const takeoverShare = 7

func (a *app) networkKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keygen FILE", Short: "Make an offline key, or print its public half again", Args: cobra.ExactArgs(1),
		Long: "Make an offline key, and print its public half for `network init` or `network revise`.\nIt signs only revisions of the network file, so keep it away from every node.",
		RunE: func(_ *cobra.Command, args []string) error {
			secret, err := node.EnsureOfflineKey(args[0])
			if err != nil {
				return err
			}
			return a.print(map[string]any{"key": secret.Public()}, func(w io.Writer) { fmt.Fprintln(w, secret.Public()) })
		},
	}
}

// amendments are the flags that change terms.
type amendments struct {
	anchors, offline, remove    []string
	threshold, offlineThreshold int
	valid                       time.Duration
	keepsRegister               bool
	limits                      ticket.Limits
	given                       func(flag string) bool
}

func (m *amendments) register(cmd *cobra.Command) {
	f := cmd.Flags()
	m.limits, m.given = ticket.DefaultLimits(), f.Changed
	f.IntVar(&m.limits.Slots, "slots", m.limits.Slots, "how many tickets an IPv4 address may hold at once; 0 for an open network, without tickets")
	f.DurationVar(&m.limits.DialBack, "dial-back", m.limits.DialBack, "for how long an address must answer the anchors, for each ticket")
	f.DurationVar(&m.limits.Lifetime, "ticket-lifetime", m.limits.Lifetime, "how long a ticket holds a place")
	f.StringArrayVar(&m.anchors, "anchor", nil, "a further anchor, in the `form` that \"network contact --anchor\" prints; may be repeated")
	f.StringArrayVar(&m.offline, "offline", nil, "a further offline `key`, as \"network keygen\" prints it; may be repeated")
	f.IntVar(&m.threshold, "threshold", 0, "how many anchors make a checkpoint (default: most of them)")
	f.IntVar(&m.offlineThreshold, "offline-threshold", 0, "how many offline keys sign a revision (default: most of them)")
	// This brings stalled sections back with no person: see chain.Terms.Register for why it is off, and journal/register.md.
	f.BoolVar(&m.keepsRegister, "register", false, "have the anchors record every link, and bring stalled sections back unaided")
	f.DurationVar(&m.valid, "valid", chain.RevisionLifetime, "how long until the network file must be revised, at most a year")
}

// apply amends terms. A threshold that is not given stays as it is, unless the number of keys changes.
func (m *amendments) apply(t *chain.Terms, now time.Time) error {
	old, anchors, offline := *t, len(t.Anchors), len(t.Offline)
	t.Anchors, t.Offline, t.Expires = slices.Clone(t.Anchors), slices.Clone(t.Offline), chain.Millis(now.Add(m.valid))
	if m.valid <= 0 || m.valid > chain.RevisionLifetime {
		return errors.New("a revision may be valid for at most a year")
	}
	for _, text := range m.remove {
		before := len(t.Anchors) + len(t.Offline)
		t.Anchors = slices.DeleteFunc(t.Anchors, func(a chain.Anchor) bool { return a.Signer.String() == text || a.Endpoint == text })
		t.Offline = slices.DeleteFunc(t.Offline, func(key quorum.PublicKey) bool { return key.String() == text })
		if len(t.Anchors)+len(t.Offline) == before {
			return fmt.Errorf("%q is no anchor's key or endpoint, and no offline key", text)
		}
	}
	for _, text := range m.anchors {
		anchor, err := parseAnchor(text)
		if err != nil {
			return err
		}
		t.Anchors = append(t.Anchors, anchor)
	}
	for _, text := range m.offline {
		var key quorum.PublicKey
		if err := key.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("offline key %q: %w", text, err)
		}
		t.Offline = append(t.Offline, key)
	}
	settle := func(threshold *int, given, before, after int) {
		if given != 0 {
			*threshold = given
		} else if before != after || *threshold == 0 {
			*threshold = after/2 + 1
		}
	}
	settle(&t.Threshold, m.threshold, anchors, len(t.Anchors))
	if m.given("register") {
		t.Register = m.keepsRegister
	}
	if t.Register && m.threshold == 0 {
		t.Threshold = max(t.Threshold, t.Signers().Quorum())
	}
	settle(&t.OfflineThreshold, m.offlineThreshold, offline, len(t.Offline))
	return m.deal(&old, t)
}

// deal gives the anchors new keys for drawing places, if they or the limits change. In a revision, a limit that is not given stays as it is.
func (m *amendments) deal(old, t *chain.Terms) error {
	limits := m.limits
	if t.Number > 1 {
		if slices.Equal(old.Signers(), t.Signers()) && !slices.ContainsFunc([]string{"slots", "dial-back", "ticket-lifetime"}, m.given) {
			return nil
		}
		rules, err := ticket.Of(old)
		if err != nil {
			return err
		}
		if rules == nil {
			rules = &ticket.Rules{Limits: ticket.DefaultLimits()}
			rules.Slots = 0
		}
		if !m.given("slots") {
			limits.Slots = rules.Slots
		}
		if !m.given("dial-back") {
			limits.DialBack = rules.DialBack
		}
		if !m.given("ticket-lifetime") {
			limits.Lifetime = rules.Lifetime
		}
	}
	var seed [32]byte
	rand.Read(seed[:])
	return ticket.Deal(t, limits, seed)
}

func (a *app) networkReviseCommand() *cobra.Command {
	var m amendments
	var seals sealing
	var from, path string
	var overlap time.Duration
	var leastWire int
	cmd := &cobra.Command{
		Use: "revise", Short: "Draft the next revision of the network file", Long: networkReviseHelp, Args: cobra.NoArgs,
		Example: "  lanternet network revise --remove old.example.org:7420 --anchor \"$NEW\"",
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := node.ReadNetwork(from)
			if err != nil {
				return fail(exitUsage, err, "name a running node's network.json with --network")
			}
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				return fail(exitUsage, fmt.Errorf("%s exists already", path), "delete it if it has been published, or if nobody will ever sign it")
			}
			draft := &draftFile{Network: network.File(), Revision: chain.Revision{Terms: *network.Latest()}}
			r, now := &draft.Revision, time.Now()
			r.Number, r.Retires = r.Number+1, chain.Millis(now.Add(overlap))
			if cmd.Flags().Changed("least-wire") {
				r.LeastWire = leastWire
			}
			if err = m.apply(&r.Terms, now); err == nil {
				_, _, err = network.Lacking(r)
			}
			if err != nil {
				return fail(exitUsage, err, "see `lanternet network revise --help`")
			}
			up, err := a.seal(cmd.Context(), seals, network, &r.Terms)
			if err != nil {
				return err
			}
			old := network.Latest()
			if overlap > 0 && strandsKeys(old, &r.Terms, up) {
				const why = "too few anchors answer to keep the register, and no section can make a key until they retire"
				if cmd.Flags().Changed("overlap") {
					return fail(exitUnreachable, errors.New(why), "start them, or leave --overlap out")
				}
				a.progress(why + ", so they retire at once")
				overlap, r.Retires = 0, chain.Millis(now)
			}
			renewal := r.SameAnchors(old) && slices.Equal(r.Admission, old.Admission)
			switch {
			case renewal && !cmd.Flags().Changed("overlap"):
				r.Retires = timer.Later(r.Retires, old.Expires) // so it may take any time to sign
			case !renewal && overlap > 0:
				draft.PublishBy = r.Retires.Add(-overlap / takeoverShare)
			}
			describeRevision(a.stderr, network, draft)
			return a.saveDraft(path, network, draft)
		},
	}
	m.register(cmd)
	seals.register(cmd)
	f := cmd.Flags()
	f.StringVar(&from, "network", node.Dir(dataPath("node")).NetworkFile(), "the network `file` to revise")
	f.StringVar(&path, "file", "revision.json", "`file` in which signatures gather")
	f.StringArrayVar(&m.remove, "remove", nil, "an offline `key`, or an anchor by its signing key or its host:port; may be repeated")
	f.DurationVar(&overlap, "overlap", defaultOverlap, "how long the present anchors' checkpoints still count; 0 if their keys are stolen")
	f.IntVar(&leastWire, "least-wire", 0, "the oldest wire `format` with which a node may join (default: as it is)")
	return cmd
}

// strandsKeys reports whether keys would stay bound to anchors that a revision replaces, and of which too few are up.
func strandsKeys(old, next *chain.Terms, up int) bool {
	return old.Register && !next.SameAnchors(old) && up < old.Threshold
}

// describeRevision shows all that a signature would stand for. The draft may have come from anyone, so its text is quoted.
func describeRevision(w io.Writer, network *chain.Network, draft *draftFile) {
	old, r := network.Latest(), &draft.Revision
	fmt.Fprintf(w, "revision %d of network %q (%v)\n", r.Number, network.Name, network.ID)
	fmt.Fprintf(w, "  expires %s; earlier anchors count until %s\n", r.Expires.Format(time.RFC3339), r.Retires.Format(time.RFC3339))
	if !draft.PublishBy.IsZero() {
		fmt.Fprintf(w, "  it must be published by %s\n", draft.PublishBy.Format(time.RFC3339))
	}
	fmt.Fprintf(w, "  %d of these anchors make a checkpoint:\n", r.Threshold)
	listChanges(w, old.Anchors, r.Anchors, func(a chain.Anchor) string { return fmt.Sprintf("%q", formatAnchor(a)) })
	fmt.Fprintf(w, "  %d of these offline keys sign the next revision:\n", r.OfflineThreshold)
	listChanges(w, old.Offline, r.Offline, quorum.PublicKey.String)
	fmt.Fprintf(w, "  a node needs wire format %d or later to join\n", max(r.LeastWire, 1))
	describeSeals(w, r.Logs)
	if r.Register || old.Register {
		describeRegister(w, "  ", &r.Terms, &network.Params)
	}
	if old.Register && !r.SameAnchors(old) {
		fmt.Fprintln(w, "  keep the earlier anchors running until every section has a new key; stop them once they no longer count")
	}
	switch rules, err := ticket.Of(&r.Terms); {
	case err != nil:
		fmt.Fprintf(w, "  rules of admission that this program cannot read: %x\n", r.Admission)
	case rules == nil:
		fmt.Fprintln(w, "  the network is open: anyone may join, at any address and without a ticket")
	default:
		fmt.Fprintf(w, "  an IP address may hold %s, each lasting %v after %v of dialling back\n", count(rules.Slots, "ticket"), rules.Lifetime, rules.DialBack)
		if !slices.Equal(old.Admission, r.Admission) {
			fmt.Fprintln(w, "  the keys that draw places are new: whoever made this draft could have kept them, and could then choose places")
		}
	}
}

// describeRegister says in two lines what operators gain and risk by keeping the register, or by not keeping it.
func describeRegister(w io.Writer, indent string, t *chain.Terms, p *chain.Params) {
	away := span(p.Lifetime - p.Renewal)
	if !t.Register {
		fmt.Fprintf(w, "%sThe register is off: a section that is stopped for %s waits for your `lanternet rescue`.\n", indent, away)
		fmt.Fprintf(w, "%sWith --register it comes back unaided, but all mail stops if the anchors are away for as long.\n", indent)
		return
	}
	fmt.Fprintf(w, "%sThe register is on: a stopped section comes back unaided, if most of its members do.\n", indent)
	fmt.Fprintf(w, "%sBut all mail stops if too many anchors are away for %s: it takes %d of %d to go on.\n",
		indent, away, t.Threshold, len(t.Anchors))
}

func listChanges[T comparable](w io.Writer, before, after []T, name func(T) string) {
	for _, item := range after {
		state := "added  "
		if slices.Contains(before, item) {
			state = "kept   "
		}
		fmt.Fprintln(w, "   ", state, name(item))
	}
	for _, item := range before {
		if !slices.Contains(after, item) {
			fmt.Fprintln(w, "    removed", name(item))
		}
	}
}

func (a *app) networkSignCommand() *cobra.Command {
	var keyFile string
	var yes bool
	cmd := &cobra.Command{
		Use: "sign DRAFT", Short: "Sign a revision with an offline key", Args: cobra.ExactArgs(1),
		Long: "Show a draft revision, and add an offline key's signature to it. It needs no connection.",
		RunE: func(_ *cobra.Command, args []string) error {
			network, draft, err := readDraft(args[0])
			if err != nil {
				return err
			}
			r := &draft.Revision
			secret, err := node.ReadKey(keyFile)
			if err != nil {
				return err
			}
			if !slices.Contains(slices.Concat(network.Latest().Offline, r.Offline), secret.Public()) {
				return fail(exitUsage, fmt.Errorf("key %.8s is no offline key of this revision or of the one before", secret.Public()), "")
			}
			if r.Expires.After(time.Now().Add(chain.RevisionLifetime + 24*time.Hour)) {
				return fail(exitInvalid, errors.New("the draft would last for over a year"), "check this machine's clock")
			}
			describeRevision(a.stderr, network, draft)
			if err := a.agree(yes, fmt.Sprintf("Never sign another revision %d. Sign this one?", r.Number)); err != nil {
				return err
			}
			r.Sign(network, secret)
			return a.saveDraft(args[0], network, draft)
		},
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "the offline key's `file`")
	_ = cmd.MarkFlagRequired("key") // the flag exists
	// This lets a script sign; no gain was measured. It is off because a signature cannot be taken back, so a person should see what it is for.
	// Turn it on only when that has been checked in another way. See journal/succession.md.
	cmd.Flags().BoolVar(&yes, "yes", false, "sign without asking")
	return cmd
}

// agree asks before something is signed, unless the answer has been given.
func (a *app) agree(yes bool, question string) error {
	if yes {
		return nil
	}
	fmt.Fprint(a.stderr, question, " [y/N] ")
	answer, _ := bufio.NewReader(a.stdin).ReadString('\n') // no answer is a no
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return fail(exitUsage, errors.New("nothing was signed"), "answer y, or pass --yes")
	}
	return nil
}
