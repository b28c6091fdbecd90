package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/quorum"
)

// deadList serves the calls about the identity's dead jobs.
type deadList struct {
	client *client.Client
	poster func() (*client.Client, error) // for the calls that send
	// turn has an element while a call is served. Each holds the list in memory, and two retries would repeat a job.
	turn chan struct{}
}

// inTurn calls use with a context that ends once the network has made no progress for defaultWait.
func (d *deadList) inTurn(r *http.Request, use func(context.Context, client.DeadList) error) (err error) {
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-r.Context().Done():
		return context.Cause(r.Context())
	}
	c := d.client
	if r.Method != http.MethodGet {
		if c, err = d.poster(); err != nil {
			return err
		}
	}
	// A retry that its caller has left goes on, or its jobs would be both in the queue and on the list.
	ctx := r.Context()
	if r.Method == http.MethodPost {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := patience.WithTimeout(ctx, defaultWait)
	defer cancel()
	switch err := use(ctx, client.DeadListOf(c)); {
	case errors.Is(err, client.ErrNotDead):
		return problem{err, http.StatusNotFound}
	case errors.Is(err, client.ErrNoDeadList):
		return problem{err, http.StatusConflict}
	case err != nil:
		return problem{err, http.StatusServiceUnavailable}
	}
	return nil
}

func (d *deadList) jobs(r *http.Request) (jobs []client.Letter, err error) {
	err = d.inTurn(r, func(ctx context.Context, list client.DeadList) (err error) {
		jobs, err = list.Jobs(ctx)
		return err
	})
	return jobs, err
}

// serveList leaves out the content of files.
func (d *deadList) serveList(w http.ResponseWriter, r *http.Request) error {
	jobs, err := d.jobs(r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprint(w, "[")
	for i := range jobs {
		if i > 0 {
			fmt.Fprint(w, ",")
		}
		if json.NewEncoder(w).Encode(EventOf(&jobs[i], time.Now())) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	fmt.Fprintln(w, "]")
	return nil
}

func jobIn(r *http.Request) (id quorum.Hash, err error) {
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return id, badRequest("give the ID of one message, which has 64 hexadecimal digits: %w", err)
	}
	return id, nil
}

func (d *deadList) serveJob(w http.ResponseWriter, r *http.Request) error {
	id, err := jobIn(r)
	if err != nil {
		return err
	}
	jobs, err := d.jobs(r)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(jobs, func(job client.Letter) bool { return job.ID() == id })
	if i < 0 {
		return problem{client.ErrNotDead, http.StatusNotFound}
	}
	event, _, err := encodeLetter(&jobs[i], time.Now())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	if _, err := io.Copy(w, event); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// aboutJob serves a call that does something about the dead job in its path.
func (d *deadList) aboutJob(do func(client.DeadList, context.Context, ...quorum.Hash) error) route {
	return func(w http.ResponseWriter, r *http.Request) error {
		id, err := jobIn(r)
		if err != nil {
			return err
		}
		return noContent(w, d.inTurn(r, func(ctx context.Context, list client.DeadList) error {
			return do(list, ctx, id)
		}))
	}
}

func (d *deadList) serveRetryAll(w http.ResponseWriter, r *http.Request) error {
	return d.inTurn(r, func(ctx context.Context, list client.DeadList) error {
		count, err := list.RetryAll(ctx)
		if err == nil {
			reply(w, http.StatusOK, map[string]int{"retried": count})
		}
		return err
	})
}

func (d *deadList) serveEmpty(w http.ResponseWriter, r *http.Request) error {
	return noContent(w, d.inTurn(r, func(ctx context.Context, list client.DeadList) error { return list.Empty(ctx) }))
}
