package main

// gatewayMutants are ways for a gateway's copies to send a key twice, to lose it, or to run out of room for keys.
func gatewayMutants() []mutant {
	const (
		log, set  = "internal/gateway/keylog.go", "internal/protocol/keylog/set.go"
		replica   = "internal/protocol/keylog/replica.go"
		box       = "internal/gateway/logmailbox.go"
		writers   = "internal/gateway/logwriters.go"
		clearance = "internal/gateway/clearance.go"
		journal   = "internal/gateway/record.go"
	)
	model := inPackage("gateway", "TestCopiesAgree")
	return []mutant{
		{
			"gateway: it clears a message whose key has another",
			replica, "stage != Spent && e.Salt == o.Salt", "stage != Spent && e.Salt|1 != 0", model, "is sent twice",
		},
		{
			"gateway: it does not look for a later term after its claims",
			log, "if err := l.refresh(ctx); err != nil {\n\t\treturn err",
			"if err := ctx.Err(); kind == keylog.Opening && l.refresh(ctx) != nil {\n\t\treturn err",
			model, "is sent twice",
		},
		{
			"gateway: a term forgets the claims before it",
			log, "restated = l.keys.ClaimsUpTo(math.MaxUint64)", "_ = uint64(math.MaxUint64)",
			model, "is sent twice|is lost",
		},
		{
			"gateway: a term counts before it is whole",
			replica, "pages[i].Kind = Restating", "_ = Restating", inPackage("gateway", "TestATermCounts"),
			"is forgotten",
		},
		{
			"gateway: a page counts in another stream than its term's",
			set, "p.Kind != Termless && p.Term.Stream == stream", "p.Kind != Termless",
			inPackage("protocol/keylog", "TestAPageInAnotherStream"), "the key is at stage",
		},
		{
			"gateway: it claims a message that it must sign anew",
			replica, "range r.judgeEach(offers) {", "range r.Judge(offers) {", model, "is sent twice|is lost",
		},
		{
			"gateway: it takes back a granted message behind a deleted key",
			replica, "stage == Spent && later[o.Pair()]", "false && later[o.Pair()]",
			inPackage("gateway", "TestAMessageBehindADeletedKey"), "the verdicts are",
		},
		{
			"gateway: it believes a drain that has missed letters",
			box, "m.missed == before && !gap", "before >= 0 && !gap", model, "is sent twice",
		},
		{
			"gateway: cleaning drops claims",
			log, "l.keys.UpTo(edition)", "l.keys.FactsUpTo(edition)",
			model, "is sent twice|is forgotten",
		},
		{
			"gateway: cleaning drops a part of a block",
			set, "edition = min(edition, old.edition)", "edition = max(edition, old.edition)", model, "is forgotten",
		},
		{
			"gateway: a full log has no second writer",
			writers, "range m.writers {", "range 1 {", inPackage("gateway", "TestRoom"), "can make no room",
		},
		{
			"gateway: a full log has no spare writers",
			writers, "range m.writers {", "range mainWriters {",
			inPackage("gateway", "TestDeletionsFreeALog"), "can make no room",
		},
		{
			"gateway: a reading grants a claim that a later term may lack",
			set, "s.opened[p.Term] = p.Known", "_ = p.Known",
			inPackage("gateway", "TestAReadingGrants"), "the verdicts are",
		},
		{
			"gateway: a full log writes each deletion by itself",
			replica, "len(r.Deletions) >= DeletionBatch", "len(r.Deletions) >= DeletionBatch/64",
			inPackage("gateway", "TestRoom"), "can make no room",
		},
		{
			"gateway: it tells of a delivery that its log lacks",
			clearance, "|| stage >= keylog.Arrived", "|| stage >= keylog.Claimed",
			inPackage("gateway", "TestNoDeliveryIsTold"), "gets 200",
		},
		{
			"gateway: it tells an unknown outcome without a reading",
			"internal/gateway/outcomes.go", "if err == nil && (r.State == unknown || r.State == refused) {", "if false {",
			inPackage("gateway", "TestTheLogGivesTheOutcome"), "unknown",
		},
		{
			"gateway: its log is not read for a GET or a DELETE",
			clearance, "v.reread(ctx); err != nil", "ctx.Err(); err != nil",
			inPackage("livetest", "TestApplications/either_gateway"), "gives 404",
		},
		{
			"gateway: a refusal outlives another copy's use of its key",
			clearance, "case isUnused(r, err):", "case errors.Is(err, errNoSuchKey):",
			inPackage("gateway", "TestARefusedKey"), "gets 429",
		},
		{
			"gateway: its journal forgets a deleted key",
			journal, "cmp.Or(b.checkUnspent(key), errNoSuchKey)", "cmp.Or(errNoSuchKey)",
			inPackage("gateway", "TestADeletedKeyIsSpent"), "gets 202",
		},
	}
}
