package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
)

const workHelp = `Run a command for each of an identity's messages, with the content as its standard
input. Each of a sender's groups keeps its order, and groups run side by side. See
--group and --independent in "lanternet send". This is the same reader as recv.

If the command exits with 0, the job is done. With 65 it goes to the dead list at
once, as does a job whose deadline has passed: see "lanternet dead". Otherwise it is
tried again, and the rest of its group waits. A job can run again after a crash.
At a stop, running commands get SIGTERM, and SIGKILL 6s later, and their jobs run
again. After a signal, which they may have had too, they first get 2s to clean up.
The next run waits for what is left of them, except on Windows.
A stop, a closed output or a command that cannot be started costs no attempt.

A device with a key of its own has no dead list, and refuses --attempts. There a job
that would die, or has failed 10 times, is stuck: it stays in the mailbox, holds up
its group, and is tried every 30s. --drain exits with 1 once no other job can run.

The command's environment has LANTERNET_JOB_ID, _FROM, _FROM_NAME, _GROUP, _ATTEMPT,
_NAME and _TYPE. Anyone can send to an identity, so have it check the sender.

With --json each attempt's result is printed, and the command's own output goes to
standard error.`

// exitBadJob is EX_DATAERR of sysexits.h.
const exitBadJob = 65

const stuckHint = "run it again with a command that finishes them; `lanternet recv` takes them with all other mail, lapsed jobs too, " +
	"and `lanternet mailbox --discard SENDER` drops all that a sender has sent"

var (
	errLapsed     = errors.New("its deadline has passed")
	errOutputGone = errors.New("the reader of the commands' output has gone")
)

type workRun struct {
	recvRun
	config  client.WorkConfig
	delay   time.Duration
	command []string
	inputs  jobInputs
	output  sync.Mutex // guards stdout
	// The commands write to these themselves. A pipe would hold a job up for as long as a child of its command lived.
	out, errOut io.Writer
	stop        context.CancelCauseFunc
	whyStopped  func() error
}

// attemptsFlag is for the commands that run a work queue.
func attemptsFlag(cmd *cobra.Command, attempts *int) {
	cmd.Flags().IntVar(attempts, "attempts", 0,
		"`number` of attempts after which a message goes to the dead list (default: 10 with a group, or else no limit)")
}

func (h *home) checkAttempts(name string, attempts int) error {
	if attempts == 0 {
		return nil
	}
	return h.needsDeadList(name, "leave --attempts out")
}

func workCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "work [NAME] -- COMMAND [ARG...]", Short: "Run a command for each message, as a work queue", Long: workHelp,
		Example: "  lanternet work bob --workers 8 -- ./resize.sh",
	}
	w := &workRun{recvRun: recvRun{home: a.newHome(cmd), cannotSalvage: true}}
	w.nodeFlags(cmd)
	f := cmd.Flags()
	f.IntVar(&w.config.Workers, "workers", 1, "`number` of jobs that run at once")
	attemptsFlag(cmd, &w.config.Attempts)
	f.DurationVar(&w.delay, "delay", 0, "the wait after a failure (default: it doubles from 0.1s to 30s)")
	f.BoolVar(&w.drain, "drain", false, "stop once the mailbox is empty, and each job is done or dead")
	f.DurationVar(&w.timeout, "timeout", 0, "stop after this long; a failure if --drain is not done")
	confirmAllFlag(cmd, &w.confirmAll)
	deviceFlag(cmd, &w.device)
	cmd.ValidArgsFunction = w.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		names := cmd.ArgsLenAtDash()
		if names < 0 || names > 1 || names == len(args) {
			return fail(exitUsage, errors.New("give at most one name, and then -- and a command"),
				"as in `lanternet work bob -- ./job.sh`")
		}
		w.command, w.out, w.errOut = args[names:], w.stdout, w.stderr
		if w.json {
			w.out = w.stderr
		}
		name := append(args[:names:names], ownName)[0]
		if err := cmp.Or(w.check(), w.checkAttempts(name, w.config.Attempts)); err != nil {
			return err
		}
		if !cmd.Flags().Changed("delay") {
			w.delay = client.Backoff
		}
		ctx, stop := context.WithCancelCause(cmd.Context())
		defer stop(nil)
		cmd.SetContext(ctx)
		w.stop = stop
		return w.run(cmd, name, w.workOn)
	}
	return cmd
}

func (w *workRun) check() error {
	if w.config.Workers < 1 || w.config.Workers > gateway.MaxWorkers {
		return fail(exitUsage, fmt.Errorf("--workers is %d", w.config.Workers), "give 1 to %d", gateway.MaxWorkers)
	}
	if w.delay > client.MaxDelay {
		return fail(exitUsage, fmt.Errorf("--delay is %v", w.delay), "give at most %v", client.MaxDelay)
	}
	if _, err := exec.LookPath(w.command[0]); err != nil {
		return fail(exitUsage, err, "for a line of shell, write `-- sh -c 'LINE'`")
	}
	return nil
}

func (w *workRun) workOn(ctx context.Context, c *client.Client, letters iter.Seq2[client.Letter, error]) error {
	w.whyStopped = func() error { return context.Cause(ctx) }
	w.inputs = jobInputs(filepath.Join(w.state, "inputs"))
	done := w.meanwhile("waiting for the commands that an earlier run has left running")
	err := w.inputs.reclaim(ctx)
	if done(); err != nil {
		return w.ended(ctx, err)
	}
	w.config.Confirm = func(ctx context.Context, letter *client.Letter) error {
		confirms, err := w.confirms(ctx, c, letter)
		if err != nil {
			return err
		}
		return w.answer(ctx, c, letter, confirms)
	}
	queue, err := client.NewWorkQueue(c, w.config)
	if err != nil {
		return err
	}
	switch err := queue.Work(ctx, letters, w.attempt); {
	case errors.Is(context.Cause(ctx), errOutputGone):
		return fail(exitFailure, errOutputGone, "start it again; no job has been charged an attempt for that")
	case errors.Is(err, client.ErrStuck):
		return fail(exitFailure, err, stuckHint)
	case err != nil:
		return w.ended(ctx, err)
	}
	return nil
}

// attempt runs a job, and settles it.
func (w *workRun) attempt(job *client.Job) (err error) {
	ctx := job.Context()
	switch {
	case job.Incomplete || job.Confirmation != nil || isProbe(&job.Letter):
		w.progress("passing over a confirmation, a probe or the end of a discarded file from %s", w.nameOf(job.From))
		return w.keepAnswer(job)
	case job.Lapsed(time.Now()):
		err = errLapsed
	default:
		err = w.execute(job)
	}
	if err != nil && ctx.Err() != nil {
		return err
	}
	if err != nil && (hasNoReader(w.out) || hasNoReader(w.errOut)) { // every job that prints would fail
		w.stop(errOutputGone)
		return client.ErrNotAttempted
	}
	w.tell(job, err)
	exit, exited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil:
		return w.keepAnswer(job)
	case errors.Is(err, client.ErrNotAttempted):
		return err
	case errors.Is(err, errLapsed), exited && exit.ExitCode() == exitBadJob:
		now, cancel := context.WithTimeout(ctx, 0) // the worker is free while the job's copy is on its way
		defer cancel()
		if err = job.Bury(now, err); errors.Is(err, client.ErrNoDeadList) {
			w.progress("%.8s is not given up: %v", job.ID(), err)
		}
		return err
	}
	return job.GiveBack(w.delay, err)
}

// keepAnswer saves a job that another command awaits as a reply.
func (w *workRun) keepAnswer(job *client.Job) error {
	if err := w.answers.keep(&job.Letter); err != nil {
		return errors.Join(err, client.ErrNotAttempted)
	}
	return nil
}

// tell reports an attempt's result.
func (w *workRun) tell(job *client.Job, failure error) {
	result := map[string]any{"id": job.ID(), "from": job.From, "group": job.Group, "attempt": job.Attempt}
	if failure != nil {
		result["error"] = failure.Error()
		w.progress("attempt %d at %.8s from %s has failed: %v", job.Attempt, job.ID(), w.nameOf(job.From), failure)
	}
	w.output.Lock()
	defer w.output.Unlock()
	_ = w.print(result, func(io.Writer) {}) // the job has run all the same
}
