# The fixes of 114 bugs of 16816792, and what has checked them

Independent tests of 16816792 found 114 bugs: LX1 to LX24, HX1 to HX9, WX1 to WX48 and GX1 to GX33. Each has [a file](bugs/README.md). GX22 and GX23 have no fix. LX11, WX15, WX38 and GX13 are fixed in part, and [RT9](bugs/RT9.md) lists smaller rests.

## What new tests found

Six independent tests on real processes found 25 more. The first three ran on the code before those fixes, and the others tried to break the fixes.

| Part | Finds | Open |
|---|---|---|
| The core under faults, with its record checked against the promises. None of 4,647 accepted messages was lost, repeated or misordered. | GY4 | A rest of GY4 |
| The clients and the gateway | LY1, WY1 to WY3, GY2, GY3 | |
| The operator's tools | LY2, LY3, WY4, GY1 | |
| The fixes of `send` and the gateway | SY5, a regression in WX4, and rests of WX6, LX18 and LX4, which those files record | SY5 |
| The fixes of the work queue | RY10, RY2 to RY4 | RY2, RY3 |
| The fixes of restores, the register and health | HY1, LY4, WY5 to WY7 | All |

[LY5](bugs/LY5.md) showed only once, and is not counted.

## Fixes that no independent test has run against

- The fixes of the finds above, and the moving of methods in 6c7afab1 and f2071178.
- Devices: LX11 to LX15, HX3, HX5, HX6, HX9, WX11 to WX17, WX19, WX20, WX46, WX47, GX10 to GX14, GX31, GX32.
- Jobs and ranks: LX1 to LX3, HX4, HX7, HX8, WX32 to WX35, WX37, WX39, WX40, GX2, GX3, GX15 to GX20, GX33.
- Records and the gateway: LX8, LX16, LX17, LX19 to LX24, WX5, WX9, WX22, WX23, WX25 to WX29, WX44, WX45, WX48, GX24, GX25, GX29, GX30, and all of their TypeScript.
- Nodes: HX1, WX2, WX3, WX30, WX31, WX41 to WX43, GX4 to GX9, GX28.

## Leads that nobody has settled

- `dead --empty` over a broken line may drop waiting jobs. Attempts to show it failed.
- Two unfinished messages to many that 16816792 saved within one second arrived swapped after the import, once.
- A list's first row with a cell like `Partner` and no identity is dropped as a header.
- Returned mail that is first read after the two-hour notice may lose its `late` mark.
- A rolled-back survivor might vouch for an early rescue.
- An anchor that restarts in the middle of copying its stamps, while cut off, may be ready after 15 s.
- Two briefly unreachable anchors may make `revise` retire the old ones at once.
- A sole anchor that is restored at a new address may never hear from its mirrors.
- Accepted mail for a destination that is cut off may not be certified again soon after a handover.
- TypeScript's readers with timeouts under 2 s made no progress for 61 s, once.
- Rival grants can falsely warn that the section has lost a change of devices.
- AD20: an accepted message was missing from two drains beside full disks ([LM7](bugs/LM7.md)). It has not been tried again on a real store.

## What they cost on the message path

Nothing that shows. `speed/measure.py steady duration_s=60 seed=7341` ran by turns on 32 cores, and all six runs passed. It has no devices with their own keys, and no files.

| Build | p50 ms | p99 ms | CPU ms |
|---|---|---|---|
| 16816792 | 483, 478, 478 | 601, 560, 528 | 40.7, 34.2, 33.2 |
| 66d929e8 | 483, 478, 478 | 572, 549, 528 | 38.5, 33.5, 34.7 |
