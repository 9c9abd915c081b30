// A trial: switch 5 moves the program's code into huge pages, and back.
#define _GNU_SOURCE
#include <link.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define H (2ul << 20)
static int each(struct dl_phdr_info *i, size_t n, void *huge) {
  for (int k = 0; k < i->dlpi_phnum; k++) {
    const ElfW(Phdr) *p = i->dlpi_phdr + k;
    if (p->p_type != PT_LOAD || p->p_flags & PF_W) continue;
    size_t a = (i->dlpi_addr + p->p_vaddr + H - 1) & -H, len = ((i->dlpi_addr + p->p_vaddr + p->p_filesz) & -H) - a;
    char *t = (char *)(((size_t)mmap(0, len + H, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + H - 1) & -H);
    if (huge) madvise(t, len, MADV_HUGEPAGE);
    memcpy(t, (void *)a, len);
    mprotect(t, len, PROT_READ | (p->p_flags & PF_X ? PROT_EXEC : 0));
    mremap(t, len, len, MREMAP_MAYMOVE | MREMAP_FIXED, a);
  }
  return 1;
}
static void *watch(void *_) {
  for (long was = 0, is = 0;; usleep(100000)) {
    FILE *f = fopen(getenv("KNOBS"), "r");
    if (f) fscanf(f, "%*d %*d %*d %*d %*d %ld", &is), fclose(f);
    if (is != was) dl_iterate_phdr(each, (void *)(was = is));
  }
}
__attribute__((constructor)) static void begin(void) { pthread_t t; pthread_create(&t, 0, watch, 0); }
