package main

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/textfile"
)

// draftFile is a revision on its way from one offline key to the next, with the network file that it is to follow.
type draftFile struct {
	Network  json.RawMessage `json:"network"`
	Revision chain.Revision  `json:"revision"`
	// PublishBy is set if the revision gives anchors or tickets an overlap. Published later, it would retire them
	// before their successors had taken over, and so void the receipt files that were made meanwhile.
	PublishBy time.Time `json:"publish_by,omitzero"`
}

func readDraft(path string) (*chain.Network, *draftFile, error) {
	var draft draftFile
	file, err := textfile.Read(path)
	if err == nil {
		err = json.Unmarshal(file, &draft)
	}
	var network *chain.Network
	if err == nil {
		network, err = chain.ParseNetwork(draft.Network)
	}
	if err == nil && draft.Revision.Number != network.Latest().Number+1 {
		err = fmt.Errorf("revision %d does not follow revision %d", draft.Revision.Number, network.Latest().Number)
	}
	if err == nil {
		_, _, err = network.Lacking(&draft.Revision)
	}
	if err != nil {
		return nil, nil, fail(exitInvalid, fmt.Errorf("%s: %w", path, err), "make a draft with `lanternet network revise`")
	}
	if !draft.PublishBy.IsZero() && time.Now().After(draft.PublishBy) {
		const text = "%s had to be published by %s, and would now void the receipt files and tickets made since"
		return nil, nil, fail(exitRefused, fmt.Errorf(text, path, minute(draft.PublishBy)),
			"unless a node has it already, destroy every copy of it, and draft again with a longer --overlap")
	}
	return network, &draft, nil
}

// saveDraft writes a draft, and says what is to be done with it next.
func (a *app) saveDraft(path string, network *chain.Network, draft *draftFile) error {
	r := &draft.Revision
	ofOld, ofNew, err := network.Lacking(r)
	if err != nil {
		return fail(exitUsage, err, "see `lanternet network revise --help`")
	}
	file, err := json.MarshalIndent(draft, "", "  ")
	if err == nil {
		err = node.ReplaceFile(path, append(file, '\n'))
	}
	if err != nil {
		return err
	}
	result := map[string]any{"file": path, "number": r.Number, "id": r.ID(network), "old_keys_missing": ofOld, "new_keys_missing": ofNew}
	return a.print(result, func(w io.Writer) {
		if ofOld+ofNew == 0 {
			fmt.Fprintf(w, "revision %d is signed. Hand it to a node:\n  lanternet network publish %s\n", r.Number, path)
			return
		}
		fmt.Fprintf(w, "revision %d needs %d more of the present offline keys, and %d of its own. On each one's machine, run:\n", r.Number, ofOld, ofNew)
		fmt.Fprintf(w, "  lanternet network sign %s --key FILE\n", path)
	})
}
