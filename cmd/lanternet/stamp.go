package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

const stampHelp = `Make receipt files last. It rewrites each in place, and needs no identity.

A file without the anchors' stamp gets one, if its key still lives. A file with a
stamp gets its seal, once a revision of the network file has sealed that stamp. A
sealed file is proof for good. Without the seal it is proof until the anchors that
stamped it are replaced, and anyone can fetch the seal then, or years later.

The exit code is 0 if every file now lasts at least as long as the present anchors.
It is 9 if one never will, and 6 if the network did not answer. A file that cannot be
read (2) or is invalid (5) is left as it is, and the others are stamped all the same.`

type stampResult struct {
	File string `json:"file"`
	dating
	Expiry time.Time `json:"expiry"`
}

// dating is what a receipt's stamp shows.
type dating struct {
	Recorded time.Time `json:"recorded_by,omitzero"` // if the file was stamped in time
	Sealed   bool      `json:"sealed"`
}

func (d dating) describe(expiry time.Time, expired bool) string {
	switch {
	case d.Sealed:
		return "The network file has sealed the anchors' stamp, so this is proof for good."
	case expired:
		return fmt.Sprintf("The anchors' stamp counted until %s, and has no seal.", minute(expiry))
	}
	const text = "The anchors' stamp counts until %s, and under each renewal of the network file that keeps them."
	return fmt.Sprintf(text, minute(expiry))
}

// by rounds up, so that the time stays a bound.
func (d dating) by() string {
	return d.Recorded.Add(time.Second - 1).Local().Format("2006-01-02 15:04:05 MST")
}

// lapsed is why a sound receipt is no proof.
func (d dating) lapsed(path string) error {
	if d.Recorded.IsZero() {
		const text = "%s: its key has expired or its anchors are retired, and it may have been forged since"
		return fail(exitExpired, fmt.Errorf(text, path), "rely on it only if you know that it is older than that")
	}
	const text = "%s: by this network file its anchors no longer count, so they may have backdated its stamp"
	return fail(exitExpired, fmt.Errorf(text, path), "fetch its seal with `lanternet stamp %s`", path)
}

func (a *app) stampCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "stamp FILE...", Short: "Make receipt files last", Long: stampHelp, Args: cobra.MinimumNArgs(1),
		Example: "  lanternet stamp receipts/*.json",
	}
	h := a.newHome(cmd)
	h.nodeFlags(cmd)
	timeout := cmd.Flags().Duration("timeout", 5*time.Minute, "how long to wait")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		return h.stamp(ctx, withoutNetworkFiles(paths))
	}
	return cmd
}

func readReceipt(network *chain.Network, path string) (*client.Dossier, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, fail(exitUsage, err, "make one with `lanternet send --receipt FILE`")
	}
	dossier, err := client.ParseDossier(file)
	if err == nil {
		_, err = dossier.Verify(network)
	}
	if errors.Is(err, client.ErrUnprovenFounders) || errors.Is(err, client.ErrRetired) {
		err = nil // what it lacks comes with the stamp
	}
	if err == nil && dossier.Receipt == nil {
		err = errors.New("it is the evidence of a fork, which does not expire")
	}
	if err != nil {
		return nil, fail(exitInvalid, fmt.Errorf("%s: %w", path, err), "that file was not changed")
	}
	return dossier, nil
}

// withoutNetworkFiles leaves out the network files that an archive keeps beside its receipts, unless it has no others.
func withoutNetworkFiles(paths []string) []string {
	others := slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, err := node.ReadNetwork(path)
		return err == nil
	})
	if len(others) == 0 {
		return paths
	}
	return others
}

func (h *home) stamp(ctx context.Context, paths []string) error {
	network, err := h.network()
	if err != nil {
		return err
	}
	var dossiers []*client.Dossier
	var files []receiptFile
	var failed error
	for _, path := range paths {
		d, err := readReceipt(network, path)
		if err != nil {
			failed = errors.Join(failed, err)
			continue
		}
		dossiers, files = append(dossiers, d), append(files, receiptFile{path, d, d.File()})
	}
	if len(files) == 0 {
		return failed
	}
	c, err := client.Open(client.Config{Network: network, Nodes: h.nodes, Via: h.via})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := h.connect(ctx, c); err != nil {
		return err
	}
	done := h.meanwhile("waiting for the anchors")
	trouble := c.Stamp(ctx, dossiers...)
	done()
	c.Verifier(func(v *chain.Verifier) { network = v.Network() })
	short := 0
	for _, file := range files {
		finding, err := file.save(network)
		if errors.Is(err, client.ErrUnprovenFounders) {
			h.progress("%s: %v", file.path, err)
			short++
			continue
		}
		if err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", file.path, err))
			continue
		}
		if finding.Recorded.IsZero() || finding.Expiry.Before(network.Latest().Expires) {
			short++
		}
		result := stampResult{file.path, dating{finding.Recorded, finding.Sealed}, finding.Expiry}
		if err := h.print(result, result.write); err != nil {
			return err
		}
	}
	return errors.Join(failed, stampVerdict(short, trouble))
}

// receiptFile is a dossier that is being stamped, and what it was before.
type receiptFile struct {
	path    string
	dossier *client.Dossier
	before  []byte
}

// save rewrites the file if the dossier has changed, and is valid or lacks only founders' proofs.
func (f receiptFile) save(network *chain.Network) (client.Finding, error) {
	finding, err := f.dossier.Verify(network)
	if errors.Is(err, client.ErrUnprovenFounders) {
		err = fail(exitExpired, err, "run this again when those founders are up")
	} else if err != nil {
		return finding, fail(exitInvalid, err, "that file was not changed")
	}
	if !bytes.Equal(f.dossier.File(), f.before) {
		return finding, cmp.Or(f.rewrite(), err)
	}
	return finding, err
}

// rewrite loses nothing that another command has written to the file since it was read.
func (f receiptFile) rewrite() error {
	defer lockReceipts(f.path, rawio.Exclusive)()
	now := writtenBefore(f.path, f.dossier.Receipt.Message.Hash)
	if now == nil {
		return fail(exitFailure, errors.New("it was replaced or removed meanwhile, and is left so"), "run this again")
	}
	f.dossier.Confirmation = cmp.Or(f.dossier.Confirmation, now.Confirmation)
	return node.RewriteFile(f.path, f.dossier.File())
}

// lockReceipts keeps a command that writes a receipt file from coming between another's reading and rewriting.
// It locks the file's directory, if the system can. A holder that is stopped holds others up only briefly.
func lockReceipts(path string, kind rawio.LockKind) (unlock func()) {
	const longest = 2 * time.Second
	target, _ := filepath.EvalSymlinks(path) // a new file has none
	dir, err := os.Open(filepath.Dir(cmp.Or(target, path)))
	if err != nil {
		return func() {}
	}
	for began := time.Now(); errors.Is(rawio.TryLock(dir, kind), rawio.ErrLocked) && time.Since(began) < longest; {
		time.Sleep(time.Millisecond)
	}
	return func() { _ = dir.Close() }
}

func stampVerdict(short int, trouble error) error {
	err := errors.Join(fmt.Errorf("%s will not last", count(short, "file")), trouble)
	switch {
	case errors.Is(trouble, context.DeadlineExceeded), trouble != nil && !errors.Is(trouble, client.ErrTooLate):
		return fail(exitUnreachable, trouble, "what was done is saved: run this again")
	case short > 0:
		return fail(exitExpired, err, "keep other evidence of their age")
	}
	return nil
}

func (r stampResult) write(w io.Writer) {
	if r.Recorded.IsZero() {
		fmt.Fprintf(w, "%s: not stamped, so it is proof only until %s.\n", r.File, minute(r.Expiry))
		return
	}
	fmt.Fprintf(w, "%s: recorded by %s. %s\n", r.File, r.by(), r.describe(r.Expiry, !time.Now().Before(r.Expiry)))
}
