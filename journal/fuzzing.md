# Fuzzing, and rules that cost too much

A `_headers` rule with 33,000 names overflowed `HeaderMap`, and each request for the site ended a node. The property tests had made
only small inputs, and had no time limit.

## The fuzzer

`cargo-fuzz` sets its flags for every crate, so it would build SQLite, the TLS library and the rest a second time.
`testing/fuzz/instrument` is a `RUSTC_WORKSPACE_WRAPPER` instead: only our own crates are built again. The price is that coverage
inside libraries guides nothing, and with no sanitizer the capture library's `unsafe` code is not checked. All targets share one
binary, to link once.

The first 14 targets ran for 25 s each, and then for 20 s with no limit on the length of new inputs, on a busy machine: between
90,000 and 1.6 million inputs a target. They found nothing. That is a short run, on code whose known faults were already fixed, and the
regular expressions below were found by reading. libFuzzer's limit on one allocation needs a sanitizer, so the process's memory is
limited instead.

## Patterns

The rules were regular expressions, and the module said that matching was linear in the URL. That is true only for a fixed pattern.
The cost is the pattern's length times the path's, and the limits allow 100 patterns of 2,000 bytes and a path of 16 KiB. A pattern
has one `*` at most and every gap is greedy, so placing each literal as far right as it goes gives the same captures in one pass. A
property test compares the two. `:splat` in a template multiplies a path too, so what rules add to a response is bounded. Past the
bound the response is a 500, since dropping some lines could drop a security header.
