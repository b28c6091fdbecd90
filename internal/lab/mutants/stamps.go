package main

// stampMutants returns the bugs by which a receipt can be backdated, or does not last.
func stampMutants() []mutant {
	files := inPackage("vectors", "TestStampedReceiptFiles")
	return []mutant{{
		"stamps: one that came after the key's expiry counts", "internal/protocol/dossier/stamp.go",
		"dating.By.Before(f.Expiry) && ", "",
		files, "stamped by the present anchors: it is stamped",
	}, {
		"stamps: any later revision may seal one", "chain/timestamp.go",
		"r.Number <= last.revision+1", "true",
		files, "sealed by a later revision: it is sealed",
	}, {
		"stamps: a restamp may come late", "chain/timestamp.go",
		"!t.Restamp.Time().Before(dating.Until)", "false",
		files, "restamped by the present anchors: it is stamped",
	}, {
		"stamps: an anchor trusts its disk", "internal/protocol/stamp/stamp.go",
		"s.recovery.begin()", "",
		inPackage("protocol/stamp", "TestSealsOutlastEveryAnchor"), "has no seal",
	}, {
		"stamps: a sole anchor takes nothing back", "internal/protocol/stamp/primary.go",
		"for i, stamp := range s.Stamps {", "for i, stamp := range s.Stamps[:0] {",
		inPackage("protocol/stamp", "TestAStampWaitsForAnHonestMirror"), "has no seal",
	}, {
		"stamps: one is handed out before it is mirrored", "internal/protocol/stamp/notary.go",
		"r.threshold > 1 ||", "r.threshold > 0 ||",
		inPackage("protocol/stamp", "TestAStampWaitsForAnHonestMirror"), "with one mirror of three",
	}}
}
