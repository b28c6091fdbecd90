package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
)

// Other is a further identity that a gateway acts for, in the calls that have its token. It has a state of its own,
// and its mail is an event stream.
type Other struct {
	Token string
	// KeyLog is as in Config, for an identity that has a log of its own. With zero its keys are in the gateway's log.
	KeyLog uint8
	// Client needs its Network, Secret and Dir.
	Client client.Config
}

// others passes each call to the identity whose token it has, or else to the main one.
type others struct {
	main     *Gateway
	fallback http.Handler
	running  context.Context
	group    *errgroup.Group
	byToken  map[[sha256.Size]byte]*other // hashed, so that the time of a look-up says nothing of a token
}

// other is opened when it is first called, or at the start if it has a state, in which messages may wait.
type other struct {
	Other
	mu      sync.Mutex
	gateway *Gateway
	handler http.Handler
}

func newOthers(running context.Context, main *Gateway, group *errgroup.Group) *others {
	s := &others{main, main.handler(), running, group, map[[sha256.Size]byte]*other{}}
	for _, o := range main.config.Others {
		s.byToken[sha256.Sum256([]byte(o.Token))] = &other{Other: o}
	}
	return s
}

// run opens the identities that have a state, and closes all when the gateway ends.
func (s *others) run() (err error) {
	for _, o := range s.byToken {
		if _, missing := os.Stat(o.Client.Dir); missing != nil {
			continue
		}
		if _, err := s.open(o); err != nil && s.running.Err() == nil {
			s.main.log.Error("an identity's state does not open, so its calls fail", "dir", o.Client.Dir, "reason", err)
		}
	}
	<-s.running.Done()
	var closing errgroup.Group
	for _, o := range s.byToken {
		o.mu.Lock()
		if o.gateway != nil {
			closing.Go(o.gateway.Close)
		}
		o.mu.Unlock()
	}
	return closing.Wait()
}

func (s *others) open(o *other) (http.Handler, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gateway != nil || s.running.Err() != nil {
		return o.handler, context.Cause(s.running)
	}
	config := Config{Client: o.Client, Token: o.Token, KeyLog: o.KeyLog, ConfirmAll: s.main.config.ConfirmAll, host: s.main}
	config.Client.Transport = s.main.config.Client.Transport
	config.Client.Log = s.main.log.With("identity", o.Client.Identity())
	g, err := Open(config)
	if err != nil {
		return nil, fmt.Errorf("the identity's state does not open: %w", err)
	}
	o.gateway, o.handler = g, g.handler()
	g.startWork(s.running, s.group)
	return o.handler, nil
}

func (s *others) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	o := s.byToken[sha256.Sum256([]byte(bearerToken(r)))]
	if o == nil {
		s.fallback.ServeHTTP(w, r)
		return
	}
	if r.URL.Path == "/metrics" { // they count every identity's calls
		replyError(w, r, problem{errors.New("the metrics need the gateway's own token"), http.StatusForbidden})
		return
	}
	handler, err := s.open(o)
	if err != nil {
		replyError(w, r, err)
		return
	}
	handler.ServeHTTP(w, r)
}
