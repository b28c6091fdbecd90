# `make test` is all that CI runs. It needs Go, a C compiler, Node 20, Python 3.11 and micromamba.
# It installs the linters into bin/, and Debian's packages of whatever `open-bugs` lacks.

GOLANGCI_VERSION := v2.12.2
GOLANGCI := bin/golangci-lint-$(GOLANGCI_VERSION)
RUFF_VERSION := 0.16.9
MYPY_VERSION := 2.3.0
PYTHON_TOOLS := $(CURDIR)/bin/ruff-$(RUFF_VERSION)-mypy-$(MYPY_VERSION)
BUF_VERSION := v1.75.0
FUZZTIME ?= 10s
SCHEMES ?= 1000
CORES ?= 0-3
FIVE_CORES ?= 0-4
SEVEN_CORES ?= 0-6
SUDO = $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: build release cross emulated quick test processes packages clockless static alone lint lint-python open-bugs devices interfaces simulated live lab unit race lanes typescript slow-tests browser model closing mutants campaign workloads audit record everyday outsider full-disks overload collapse lifetimes healing gates tipping heal flat fuzz bench speed vectors generate clean

build: ## Build the programs into bin/
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

release: ## Make an archive for each platform in bin/release, with checksums; VERSION=v1.2.3 names it
	deploy/release.sh

cross: ## Compile the program, the Go client and the examples for each platform of a release, and all else for 32-bit ARM
	CGO_ENABLED=0 GOOS=linux GOARCH=arm GOARM=6 go build ./...
	for platform in linux-arm64 darwin-amd64 darwin-arm64 windows-amd64; do \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build ./cmd/lanternet ./examples/... || exit 1; \
	done

quick: lint ## Run the linters and the fast tests, in under three minutes of CPU
	go test -short -vet=off ./...

# Four groups of stages run side by side, and the stages of a group in turn. A group's priority follows how much its
# results depend on a real clock. The stage lab runs last and alone. journal/test-tiers.md has the measurements.
processes: STAGES := live open-bugs typescript
packages: STAGES := race unit
clockless: STAGES := simulated
static: STAGES := lint lanes cross
alone: STAGES := lab
packages: PRIORITY := nice -n 5
static: PRIORITY := nice -n 19
# The idle class gives way at once. A node counts only niced work as spare CPU, so both are needed.
clockless: PRIORITY := nice -n 19 chrt --idle 0
JOBS ?= 4
STAGE_FLAGS := --no-print-directory --keep-going --output-sync=target

# With -trimpath, all checkouts share Go's build cache.
test: export GOFLAGS += -trimpath
test: clients/typescript/node_modules ## Run the linters and all tests; JOBS=1 runs one stage at a time
	@$(MAKE) $(STAGE_FLAGS) --jobs=$(JOBS) processes packages clockless static; status=$$?; $(MAKE) $(STAGE_FLAGS) alone && exit $$status

# Each stage's output is printed whole when the stage ends, and a failure stops no other stage.
processes packages clockless static alone:
	@status=0; for stage in $(STAGES); do \
		began=$$(date +%s); \
		if $(PRIORITY) $(MAKE) $$stage; then verdict=passed; else verdict=FAILED; status=1; fi; \
		echo "stage $$stage $$verdict in $$(($$(date +%s) - began)) s"; \
	done; exit $$status

# A cache shared with another checkout would report findings under that one's paths.
lint: lint-python $(GOLANGCI) clients/typescript/node_modules
	go mod tidy -diff
	GOLANGCI_LINT_CACHE=$(CURDIR)/bin/lint-cache $(GOLANGCI) run
	clients/typescript/node_modules/.bin/oxlint
	clients/typescript/node_modules/.bin/tsc --noEmit --project clients/typescript

BUG_SCRIPTS := internal/livetest/openbugs/scripts

lint-python: $(PYTHON_TOOLS)/bin/mypy
	$(PYTHON_TOOLS)/bin/ruff check --no-cache examples/devices $(BUG_SCRIPTS)
	$(PYTHON_TOOLS)/bin/ruff format --no-cache --diff examples/devices $(BUG_SCRIPTS)
	cd examples/devices && $(PYTHON_TOOLS)/bin/mypy --cache-dir $(PYTHON_TOOLS)/cache .
	cd $(BUG_SCRIPTS) && $(PYTHON_TOOLS)/bin/mypy --cache-dir $(PYTHON_TOOLS)/cache .

$(PYTHON_TOOLS)/bin/mypy:
	micromamba create --yes --quiet --prefix $(PYTHON_TOOLS) --override-channels --channel conda-forge ruff=$(RUFF_VERSION) mypy=$(MYPY_VERSION)

SIMULATED := ./internal/lab/sim ./internal/protocol/core ./model
LIVE := ./internal/livetest/...
# These tests run nodes at a low priority, and measure how busy the cores are.
LAB := ./internal/lab/bench ./internal/lab/siege

# How much runs against a real clock at once. Below 8 cores, slow.BesideIfRoom also runs each heavy test alone.
#   cores   live packages   tests in each   scripts of open-bugs
#       2               1               2                      2
#       8             all               4                      8
#      32             all              16                     16
NPROC = $(shell nproc)
LIVE_AT_ONCE = $(shell [ $(NPROC) -lt 8 ] && echo -p 1 || echo -parallel $$(($(NPROC) / 2)))
SCRIPTS_AT_ONCE = $(shell [ $(NPROC) -lt 16 ] && echo $(NPROC) || echo 16)

# The timeout allows for two cores, of which the other stages take most.
simulated:
	go test -timeout 4h $(SIMULATED)

# Go's cache of results does not know of the programs that a test builds and runs, so such stages pass -count=1.
live: clients/typescript/node_modules
	go test -count=1 -timeout 30m $(LIVE_AT_ONCE) $(LIVE)

lab:
	go test -count=1 -timeout 30m -p 1 $(LAB)

unit:
	@echo go test of all packages but $(SIMULATED) $(LIVE) $(LAB)
	@all=$$(go list ./...) && go test -count=1 -timeout 30m $$(echo "$$all" | grep -vxF "$$(go list $(SIMULATED) $(LIVE) $(LAB))")

# The packages that start goroutines or share state between them. The protocol does neither, and the simulator only in its lanes.
CONCURRENT := ./client ./quorum $(addprefix ./internal/,$(addprefix daemon/,admin api/... node rawio store transport) protocol/quota checkpoint doctor gateway genesis localnet web lab/dedup lab/process)

# The detector itself can crash under testing/synctest (golang/go#78156). That is no verdict, so such packages run again.
# CRASHED names them from the log, and fails if anything else went wrong.
RACE := go test -count=1 -race -timeout 1h
CRASHED := awk '/ThreadSanitizer: CHECK failed/ { crashed = 1 } /--- FAIL|DATA RACE|^panic|^fatal error/ { other = 1 } \
	/^FAIL\t/ { if (crashed) { print $$2; found = 1 } else other = 1; crashed = 0 } END { exit other || !found }'

race: ## Run the tests of concurrent code under the race detector, which needs a C compiler
	mkdir -p bin; $(RACE) $(CONCURRENT) > bin/race.log 2>&1; status=$$?; cat bin/race.log; \
	if crashed=$$($(CRASHED) bin/race.log); then $(RACE) $$crashed; else exit $$status; fi

lanes:
	go test -race -timeout 4h -run Lanes ./internal/lab/sim

typescript: build clients/typescript/node_modules
	cd clients/typescript && npm test

open-bugs: clients/typescript/node_modules browser/node_modules ## Show the open bugs on real processes; ONLY=id picks some, CONTROL=1 leaves their triggers out
	(PATH="$$PATH:/usr/sbin"; for tool in tc strace openssl "$${CHROMIUM:-chromium}"; do command -v "$$tool" || exit; done) || \
		$(SUDO) sh -c 'apt-get update && apt-get install -y iproute2 strace openssl chromium'
	cd clients/typescript && npm run build
	go test -count=1 -timeout 3h ./internal/livetest/openbugs -scripts $(SCRIPTS_AT_ONCE) $(if $(ONLY),-v -run 'OpenBugs/^($(ONLY))$$') $(if $(CONTROL),-control)

emulated: ## Send and read as Windows under Wine, and as 32-bit ARM under QEMU, which it installs on Debian; ONLY=Windows or ARM picks one
	(command -v wine && command -v qemu-arm) || $(SUDO) sh -c 'apt-get update && apt-get install -y --no-install-recommends wine wine64 qemu-user'
	go test -v -count=1 -timeout 30m ./internal/livetest/emulated -emulated -run 'Test$(ONLY)'

slow-tests: ## Measure which tests `make quick` must leave out, after adding a slow one
	go run ./internal/lab/slow/measure

browser: build clients/typescript/node_modules browser/node_modules ## Test the map and the TypeScript client in Chromium, which it installs on Debian; screenshots go to bin/screenshots
	[ -n "$$CHROMIUM" ] || command -v chromium || $(SUDO) sh -c 'apt-get update && apt-get install -y chromium'
	cd clients/typescript && npm run build
	cd browser && npm test

%/node_modules: %/package-lock.json
	cd $* && npm ci --no-audit --no-fund
	touch $@

model: ## Search the models at larger sizes than `make test` does (needs 5 GB)
	go test -v -timeout 30m ./model -large

closing: ## Keep two small sections full for 90 simulated days (half an hour)
	go test -v -timeout 1h ./internal/lab/sim -run TestAFullSectionForgetsItsOldestStreams -closing-days 90

campaign: ## Run 10,000 simulator seeds, and the scenarios at full size (about 16 hours of CPU)
	go run ./cmd/lanternet-lab sim --seeds 1-10000
	go run ./cmd/lanternet-lab sim --users --seeds 1-1000
	go run ./cmd/lanternet-lab sim --jobs --seeds 1-200
	go test -v ./internal/protocol/core -long
	go test -v -timeout 2h ./internal/lab/sim -long

mutants: ## Plant bugs one at a time, and demand that the tests catch each; ONLY=name picks some
	go run ./internal/lab/mutants "$(ONLY)"

workloads: ## Run the workloads on real processes, two at a time (about an hour); ONLY=name picks some
	go test -v -timeout 0 -parallel 2 ./internal/lab/bench -workloads $(if $(ONLY),-run 'Workloads/$(ONLY)')

overload: ## Offer four cores more than three times what they can carry, and see the network recover; CORES names them
	taskset -c $(CORES) go test -v -timeout 0 ./internal/lab/bench -workloads -run Overload

lifetimes: ## Run real processes through the expiry of keys and tickets, the table's refresh and a pruning (11 minutes)
	go test -v -timeout 0 ./internal/lab/bench -workloads -run Lifetimes

healing: build clients/typescript/node_modules ## Stop sections of real processes in six ways, and see the register bring them back (15 minutes)
	cd clients/typescript && npm run build
	for script in internal/livetest/healing/[a-d]*.py; do python3 -B $$script bin/lanternet || exit 1; done

collapse: ## Give three cores a backlog of minutes, and see it drain (half an hour); FIVE_CORES names those and the load generator's, ONLY=name picks some
	taskset -c $(FIVE_CORES) go test -v -timeout 0 ./internal/lab/bench -workloads -run 'Collapse/$(ONLY)'

gates: heal flat tipping ## Run the three gates of load control

tipping: ## See whether six busy machines recover from 8 s with little CPU, and with slow disks (15 minutes); SEVEN_CORES names their cores and the load generator's, ONLY=cpu or disk picks one, RATE= replaces the load
	taskset -c $(SEVEN_CORES) go test -v -count=1 -timeout 0 ./internal/lab/gate -gates $(if $(RATE),-rate $(RATE)) -run '^TestTipping/$(ONLY)'

heal: ## See whether a simulated tenth of a core works off the backlog of a long partition (30 s)
	go test -v -count=1 ./internal/lab/sim -run TestABacklogDrainsOnAMachineOfAnySize

flat: ## See what two simulated cores deliver when they are offered several times their capacity (a minute)
	go test -v -count=1 ./internal/lab/gate -gates -run TestFlat

audit: build ## Record workloads/audit.json (4 minutes, 4 cores) and check it with tools/audit; RECORDS=files checks those instead
	$(if $(RECORDS),,bin/lanternet-lab bench workloads/audit.json --record bin/audit.json)
	go run ./tools/audit $(or $(RECORDS),bin/audit.json)

record: clients/typescript/node_modules ## Check what the shipped clients are told while real processes fail (about 20 minutes, 6 cores); ONLY=name picks some, KEEP=dir keeps the logs
	go test -v -timeout 0 ./internal/livetest/record -record $(if $(ONLY),-run '$(ONLY)') $(if $(KEEP),-keep $(abspath $(KEEP)))

everyday: ## Put the shipped clients through reboots, power cuts, sleep and restores (root); ONLY=name picks some, PARALLEL=n runs so many at once, KEEP=dir keeps the logs
	$(SUDO) env PATH="$$PATH" go test -v -timeout 0 ./internal/livetest/record -everyday -run 'TestEveryday/$(ONLY)' $(if $(PARALLEL),-parallel $(PARALLEL)) $(if $(KEEP),-keep $(abspath $(KEEP)))

outsider: build ## Check the promises with a client that shares no code with the project (10 minutes, 6 cores, root); ONLY=names picks some runs, or `more`; KEEP=dir keeps the logs
	$(SUDO) env PATH="$$PATH" KEEP=$(abspath $(KEEP)) tools/outsider/run.sh bin/lanternet $(ONLY)

devices: ## Run examples/devices with 2,000 devices, and measure their gateway (4 minutes, 3 cores)
	go test -v -count=1 -timeout 0 ./internal/livetest -run TestDevicesReport -devices 2000

interfaces: clients/typescript/node_modules ## Time sending, reading and workers through each client, the commands and the gateway (20 minutes); ONLY=name picks some
	cd clients/typescript && npm run build
	go test -timeout 0 -run '^$$' -bench '(Interfaces|Workers|Recipients)/$(ONLY)' -benchtime 1x ./internal/livetest

full-disks: ## Fill small file systems under real nodes, and stall one (4 minutes, root)
	$(SUDO) env PATH="$$PATH" go test -v ./internal/livetest -mounts -run 'FillsEveryDisk|FillsTheDisks|DeviceStalls'

fuzz: ## Run every fuzz target for FUZZTIME, and the random attacker of the message path for SCHEMES seeds
	@for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 10x $$package || exit 1; \
		done; \
	done
	go test -timeout 0 -run WellSignedSchemes ./internal/protocol/core -schemer-seeds $(SCHEMES)

bench: ## Run the Go benchmarks
	go test -run '^$$' -bench . ./...

vectors: ## Write testdata/vectors again, after a deliberate change to the protocol
	go test ./internal/vectors -update

generate: ## Write internal/daemon/api/pb again, after a change to proto/
	GOBIN=$(CURDIR)/bin go install github.com/bufbuild/buf/cmd/buf@$(BUF_VERSION)
	GOBIN=$(CURDIR)/bin go install google.golang.org/protobuf/cmd/protoc-gen-go connectrpc.com/connect/cmd/protoc-gen-connect-go
	cd proto && export PATH="$(CURDIR)/bin:$$PATH" && buf lint && buf generate

clean:
	rm -rf bin

$(GOLANGCI):
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_VERSION)
	mv bin/golangci-lint $@

speed: build ## Measure every target of speed once, and the yardsticks (about 20 minutes on 32 cores); ONLY=name picks one
	BIN=$(CURDIR)/bin speed/peers/install.sh
	for run in $(or $(ONLY),floor nats cometbft steady $(basename $(notdir $(wildcard workloads/speed-*.json)))); do \
		BIN=$(CURDIR)/bin speed/measure.py $$run || exit 1; \
	done
	go test -run '^$$' -bench 'CatchUp|Certificate' ./chain
