package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

// stand keeps the operator's word standing until no section waits for it.
func (r *rescueRun) stand(ctx context.Context, nodes survey.Remote, taken *survey.Survey, signed []*rescueResult) error {
	secrets, err := anchorKeys(r.dir, r.keys)
	if err != nil {
		return err
	}
	standing := survey.NewStanding(r.network, secrets, r.surveyed)
	var findings []*survey.Finding
	for _, result := range signed {
		standing.Agree(result.finding, r.surveyed, result.draft)
		findings = append(findings, result.finding)
	}
	r.progress("Leave this running. It ends when the sections have gone on, or at %s.",
		standing.Until().Format(time.RFC3339))
	for said := ""; ; {
		progress, err := standing.Step(ctx, taken, findings, r.surveyed)
		if !progress.Waits() {
			return r.concluded(findings, taken)
		}
		if news := describeProgress(progress, err); news != said {
			r.progress("%s", news)
			said = news
		}
		if taken, err = r.surveyAgain(ctx, nodes, standing.Until()); err != nil {
			return err
		}
		findings, _ = taken.Findings(ctx, time.Now())
	}
}

// surveyAgain pauses, and then takes a survey. The anchor may be restarting, so it tries until some time.
func (r *rescueRun) surveyAgain(ctx context.Context, nodes survey.Remote, until time.Time) (*survey.Survey, error) {
	for {
		nodes.Pause(ctx, survey.PollEvery(r.network))
		// The node writes each revision to its file. One that cannot be read now may be readable next time.
		if revised, err := r.readNetwork(); err != nil {
			r.progress("%v", err)
		} else if revised.ID == r.network.ID {
			r.network, nodes.Network = revised, revised
		}
		r.surveyed = time.Now()
		taken, err := survey.Take(ctx, r.network, nodes, r.url)
		switch {
		case err == nil || ctx.Err() != nil:
			return taken, ctx.Err()
		case r.surveyed.After(until):
			return nil, fail(exitUnreachable, fmt.Errorf("%s: %w", r.url, err), "start your anchor, and run this again")
		}
		r.progress("%s: %v", r.url, err)
	}
}

func describeProgress(p survey.Progress, err error) string {
	text := fmt.Sprintf("Waiting for other operators: %s. Under an order: %d.", count(p.Gathering, "section"), p.Ordered)
	if p.Unseen > 0 {
		text += fmt.Sprintf(" Too few members answer: %d.", p.Unseen)
	}
	if len(p.Beyond) > 0 {
		text += fmt.Sprintf(" Worse than you agreed to, so stop this and run it again: %d.", len(p.Beyond))
	}
	if err != nil {
		text += fmt.Sprintf(" %v.", err)
	}
	return text
}

// concluded fails if any section is still stopped.
func (r *rescueRun) concluded(findings []*survey.Finding, taken *survey.Survey) (err error) {
	for _, f := range findings {
		why, _, _ := f.Explain(r.network, time.Now())
		r.progress("section %s, key %s: %s", f.Prefix, f.Ref, why)
		err = fail(exitUnhealthy, fmt.Errorf("%s stopped", count(len(findings), "section")),
			"what you agreed to does not bring them back, so run this again")
	}
	if err == nil {
		r.progress("No section is stopped.")
	}
	return cmp.Or(err, r.checkAnchors(taken))
}
