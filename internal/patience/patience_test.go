package patience_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/internal/patience"
)

func TestOnlyAWaitWithoutProgressRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := patience.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.Sleep(30 * time.Second)
		patience.Renew(ctx, 10*time.Second)
		patience.Renew(ctx, 0) // takes nothing back
		<-ctx.Done()
		if took := time.Since(began); took != 100*time.Second || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("it ended after %v, with %v", took, context.Cause(ctx))
		}
	})
}
