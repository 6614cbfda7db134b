Status: current.

# Undecided histories in the simulation

## Problem

A seed whose linearizability search ran out of steps counted as passed. That was 17 of seeds 1 to 1,200. A violation also
exhausts the search, so these seeds could hide one. All that were inspected were files with about ten overlapping buffered or failed writes.

## Options

Each row includes the previous ones. The product changed between the runs, and with it the history of each seed.

| Search | Undecided |
|---|---|
| Porcupine, with sets of states for unknown outcomes; 500,000 steps | 17 of 1,200 |
| Our own: queries are ordered as soon as they match, changes as late as possible | 9 of 1,200 |
| Best first by the distance from the order in which writes returned; a memo for the orders of a node's buffer; a node's changes follow its earlier writes; three weights, up to 5 million steps each | 0 of 1,200, but 11 of the next 10,001 |
| A higher cost for reordering one node's writes, and for a failed write that takes effect late; up to 2 million steps | 5 of 8,000 |

The changes of the third row were not measured separately. Its rule on a node's earlier writes makes the model stricter.

## Decision

The last search. The problem is NP-complete, so failing on every undecided seed would fail correct code, and fewer concurrent
clients would find fewer bugs. An undecided seed is therefore reported as a skipped subtest and not counted as passed. More than
three plus 0.2% fail the run; the limit was ten plus 2%.
