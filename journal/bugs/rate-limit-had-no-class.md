# A Rust Worker ran with no rate limit

## How it showed

Found by a model tester. With the `worker` crate, `env.rate_limiter()` failed, and a program that
took the failure for "none is configured" let every request through.

## Cause

The crate tells bindings apart by `constructor.name`. Our rate limit was an object literal, so that was `Object` and not `Ratelimit`.
Analytics Engine's binding had the same fault, which the crate happens not to check.

## Fix

Each is an instance of a class with Cloudflare's name. Every service's probe must state its binding's class.

## Test

`conformance::every_binding_has_cloudflares_class_and_is_shown_as_it_was_written`, in a module and in a service-worker script.
