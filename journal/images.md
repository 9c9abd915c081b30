# Images in a process of their own

Astro's adapter adds an Images binding by itself, and Next.js uses one through OpenNext. Such a site deployed with a warning, and each of its pictures was then a 500.

## How it could break a promise

It stores nothing, and its calls pass the function's gate like any binding's, so the seven invariants are out of its reach. Two other things are not. A decoder that a picture takes over
must not be in the process that holds the cluster's secret. And a picture's CPU and memory must not cost a node its lease, or another tenant its turn.

## Options

| Where it runs | |
| --- | --- |
| In the node | A bug in a parser would own the node, and a panic aborts it. Not built |
| As Wasm in the function's workerd | It would block the function's thread, and a 12-megapixel photograph nearly fills a heap of 128 MB. Not built |
| libvips, as a program that the operator installs | Probably the fastest, and it reads HEIC and AVIF. But the binding would not work until someone had installed it. Not built |
| A pool of lasting processes | It saves a start, but one picture could then see the next. Not built |
| **A new process of `leasehold` for each call, in the functions' sandbox** | Nothing to install or keep, and killing it is the whole of every limit |

The binding's JavaScript is workerd's own module. We read its protocol from the pinned program, since the public source that we found first was older and lacked `draw()`.

The libraries are `image` with four formats, `fast_image_resize` with one kind of pixel, and libwebp, since `image` writes only lossless WebP.
There is no AVIF encoder: rav1e is a large crate that wants an assembler for speed, and we didn't measure it. A request for AVIF gets WebP, under its true type.

## Measured

A development build on three cores of a machine whose load average was over 100. So these are upper bounds. Three calls each, in ms, from a client through a function.

| Input | Output | Times |
| --- | --- | --- |
| PNG of 200 by 200 | 16 wide, PNG | 16, 40, 44 |
| JPEG of 640 by 427 | 320 wide, WebP | 33, 52, 89 |
| JPEG of 2 megapixels | 640 wide, WebP | 156, 422, 449 |
| 12 megapixels | 1,280 wide, WebP | 618, 668, 831 |
| 48 megapixels | The same | 1,735, 1,888, 1,960 |
| The same, progressive | Rotated too | 3,756, 4,046, 5,451 |
| 48 megapixels | Blurred at full size, JPEG | 14,620, 17,659, 21,961 |
| 63 megapixels, in 13 MB | Refused | 339, 355, 486 |

Sixty clients sent 120 of the 2-megapixel calls. All succeeded, in 12 s, and another tenant's slowest of 202 writes meanwhile took 70 ms.
Five pictures of 49 megapixels in one call were killed at the limit on memory after 1.4 s.
CMYK, gray, palette, turned and animated files, which Pillow wrote and read back, all came out at the right size.

Astro 7.5.8 with its adapter 14.4.4, deployed by Wrangler 4.180, served `<Image>` and all three sources of a `<Picture>`. Next.js was not tried.
