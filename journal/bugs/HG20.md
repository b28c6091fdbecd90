# HG20. In a browser, mail for a section that is down holds up the page's other mail and its reading

State: open.

**Found by.** An independent test of the client in a browser, on real processes, in 3 of 3 runs.

**How it showed.** A page had accepted mail for 150 recipients in a paused section. A receipt from its own section then took up to 42 s, and a drain over 60 s. Node took 0.1 s.

**Cause.** This is from reading the code. `Courier` keeps calls open for every stream without a receipt, and each is a `fetch`. The browser queues those beyond its limit for a host.

**Fix.** None has been tried. One idea: give each host a budget of open calls, with room for reading and for new mail.

**Test.** `TestOpenBugs/HG20` is expected to fail. `make open-bugs ONLY=HG20` runs [its script](../../internal/livetest/openbugs/scripts/hg20.py).
