# A `python_*` flag reached workerd

## How it showed

Found by a model tester of tenants' isolation. With such a compatibility flag, the trial start looked up an outside host to fetch
an interpreter. Only the sandbox stopped it.

## Cause

Python modules were refused by their type, but flags were left for workerd to judge.

## Fix

An upload with a flag that starts with `python` is refused while it is read, before any process starts.

## Test

`tenants::uploads::what_would_not_be_honoured_is_refused`. It uses a flag that doesn't exist, so a broken guard would start no
interpreter.
