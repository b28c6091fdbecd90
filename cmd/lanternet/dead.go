package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/quorum"
)

const deadHelp = `List the jobs that an identity's workers have given up, oldest first. The list is
kept in the network, so this works on any machine that has the identity, and while
"lanternet work" or a gateway runs. A dead job is never confirmed.
A device with a key of its own has no dead list: see "lanternet work".

A job that is retried goes to the end of its group, with its ID and new attempts.`

type deadRun struct {
	*home
	display
	retry, remove   []string
	content         string
	retryAll, empty bool
	timeout         time.Duration
}

func deadCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "dead [NAME]", Short: "List, retry or drop the jobs that have failed for good", Long: deadHelp,
		Args: cobra.MaximumNArgs(1), Example: "  lanternet dead bob\n  lanternet dead bob --retry-all",
	}
	d := &deadRun{home: a.newHome(cmd)}
	d.nodeFlags(cmd)
	f := cmd.Flags()
	f.StringVar(&d.content, "content", "", "write the content of the job with this `ID`, byte for byte")
	f.StringArrayVar(&d.retry, "retry", nil, "put the job with this `ID` back in the queue; may be repeated")
	f.BoolVar(&d.retryAll, "retry-all", false, "put all jobs back in the queue")
	f.StringArrayVar(&d.remove, "remove", nil, "drop the job with this `ID` for good; may be repeated")
	f.BoolVar(&d.empty, "empty", false, "drop all jobs for good")
	f.DurationVar(&d.timeout, "timeout", time.Minute, "how long to wait without progress")
	cmd.MarkFlagsMutuallyExclusive("content", "retry", "retry-all", "remove", "empty")
	cmd.ValidArgsFunction = d.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		texts := slices.Concat(d.retry, d.remove)
		if cmd.Flags().Changed("content") {
			texts = []string{d.content}
		}
		ids := make([]quorum.Hash, len(texts))
		for i, text := range texts {
			if err := ids[i].UnmarshalText([]byte(text)); err != nil {
				return fail(exitUsage, fmt.Errorf("%q is not a job's ID: %w", text, err), "`lanternet dead` lists them")
			}
		}
		slices.SortFunc(ids, func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) })
		ids = slices.Compact(ids)
		ctx, stop := interruptible(cmd)
		defer stop()
		if d.timeout > 0 {
			ctx, stop = patience.WithTimeout(ctx, d.timeout)
			defer stop()
		}
		return d.run(ctx, append(args, ownName)[0], ids)
	}
	return cmd
}

// needsDeadList refuses a device with its own key, before any node is asked.
func (h *home) needsDeadList(name, hint string) error {
	grant, err := h.grant(name)
	if err == nil && !grant.IsZero() {
		return fail(exitUsage, client.ErrNoDeadList, "%s", hint)
	}
	return err
}

func (d *deadRun) run(ctx context.Context, name string, ids []quorum.Hash) (err error) {
	if err := d.mustExist(name); err != nil { // a new identity has had no jobs
		return err
	}
	if err := d.needsDeadList(name, "run `lanternet dead` where the identity's key is"); err != nil {
		return err
	}
	c, err := d.open(ctx, name, "dead", client.Config{FilesOnDisk: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := d.connect(ctx, c); err != nil {
		return err
	}
	d.readAs(d.home, name)
	switch err := d.act(ctx, client.DeadListOf(c), ids); {
	case errors.Is(err, client.ErrNotDead):
		return fail(exitUsage, err, "`%s` lists them", d.commandLine("dead", name))
	case errors.Is(err, client.ErrIncomplete):
		return fail(exitUnreachable, err, "run it again later")
	case err != nil:
		return fail(exitFailure, err, "run it again; no job is lost, but one that was being retried may run twice")
	}
	return nil
}

func (d *deadRun) act(ctx context.Context, list client.DeadList, ids []quorum.Hash) (err error) {
	deed, jobs := "retried", len(ids)
	switch {
	case d.empty:
		if err := list.Empty(ctx); err != nil {
			return err
		}
		return d.print(map[string]bool{"emptied": true}, func(w io.Writer) { fmt.Fprintln(w, "the list is empty") })
	case d.retryAll:
		jobs, err = list.RetryAll(ctx)
	case len(d.retry) > 0:
		err = list.Retry(ctx, ids...)
	case len(d.remove) > 0:
		deed, err = "removed", list.Remove(ctx, ids...)
	default:
		return d.list(ctx, list, ids)
	}
	if err != nil {
		return err
	}
	return d.print(map[string]int{deed: jobs}, func(w io.Writer) { fmt.Fprintln(w, deed, count(jobs, "job")) })
}

// list prints all jobs, or the content of the only one that is named.
func (d *deadRun) list(ctx context.Context, list client.DeadList, ids []quorum.Hash) error {
	jobs, err := list.Jobs(ctx)
	if err != nil {
		return err
	}
	if len(ids) > 0 {
		i := slices.IndexFunc(jobs, func(job client.Letter) bool { return job.ID() == ids[0] })
		if i < 0 {
			return client.ErrNotDead
		}
		_, err := io.Copy(d.stdout, jobs[i].Content())
		return err
	}
	if len(jobs) == 0 {
		d.progress("no job is dead")
	}
	for _, job := range jobs {
		result := d.resultOf(&job)
		if err := d.print(result, func(w io.Writer) { d.describe(w, &result) }); err != nil {
			return err
		}
	}
	return nil
}

func (d *deadRun) describe(w io.Writer, job *letterResult) {
	content := summary(job)
	if job.Name != "" || job.Payload == nil {
		content = fmt.Sprintf("a file %q of %s", job.Name, humanize.IBytes(uint64(job.Size)))
	}
	fmt.Fprintf(w, "%v died at %s, after %s: %s\n  %s%s: %s\n", job.ID, minute(job.Dead.At),
		count(job.Dead.Attempts, "attempt"), harmless([]byte(job.Dead.Reason)), d.nameOf(job.From), d.remarks(job), content)
}
