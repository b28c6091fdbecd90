package siege

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

const attackerArgument = "siege-attacker"

// orders are what an attacker's process is told on its standard input. It stops when that closes.
type orders struct {
	Attack   string
	Network  []byte
	Members  []chain.Contact
	Everyone bool
}

// attacker is that process. It never stops its goroutines, but exits.
type attacker struct {
	network          *chain.Network
	members, targets []chain.Contact
	multiplexed      bool // its calls are not plain ones
	tried, served    atomic.Int64
}

func attackerKey(i int) *quorum.Secret {
	return quorum.NewSecret(sha256.Sum256(fmt.Append(nil, "attacker", i)))
}

// launch starts an attack, and returns a function that ends it.
func launch(o orders) (stop func() (tried, served int64, err error), err error) {
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"lanternet-lab", attackerArgument}, Stderr: os.Stderr}
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	if err := json.NewEncoder(in).Encode(o); err != nil {
		return nil, errors.Join(err, in.Close(), cmd.Wait())
	}
	return func() (tried, served int64, err error) {
		closed := in.Close()
		_, err = fmt.Fscan(out, &tried, &served)
		return tried, served, errors.Join(closed, err, cmd.Wait())
	}, nil
}

// BecomeAttacker does not return if this process was started as an attacker. A program that calls Run must call it first.
func BecomeAttacker() {
	if len(os.Args) != 2 || os.Args[1] != attackerArgument {
		return
	}
	if err := attack(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "the attacker:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func attack(in io.Reader, out io.Writer) (err error) {
	var o orders
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	a := &attacker{members: o.Members, targets: o.Members[:1]}
	if o.Everyone {
		a.targets = o.Members
	}
	if a.network, err = chain.ParseNetwork(o.Network); err != nil {
		return err
	}
	go Attacks()[slices.IndexFunc(Attacks(), func(a Attack) bool { return a.Name == o.Attack })].run(a)
	_, _ = io.Copy(io.Discard, in) // either way, it is time to stop
	_, err = fmt.Fprintln(out, a.tried.Load(), a.served.Load())
	return err
}
