package rescue

import (
	"fmt"
	"maps"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/mail"
)

// board is the latest posting of an anchor's own operator, for each topic.
// It is only in memory, since a command that waits posts again after each survey.
type board map[order.PageName]*order.Page

// post keeps a page in place of all earlier postings of its topic.
func (b board) post(e *env.Env, page *order.Page) error {
	if e.Anchor == nil || !e.Net.Signed(e.Anchor.Public(), page.Digest(e.Net), page.Signature) {
		return fmt.Errorf("%w: only an anchor's own operator may post drafts there", mail.ErrSignature)
	}
	for _, held := range b {
		if held.Topic == page.Topic && held.Posted.After(page.Posted) {
			return fmt.Errorf("%w: it has later drafts", mail.ErrUnavailable)
		}
	}
	maps.DeleteFunc(b, func(_ order.PageName, held *order.Page) bool {
		return held.Topic == page.Topic && held.Posted.Before(page.Posted)
	})
	b[page.PageName] = page
	return nil
}
