# In the unpacked release archive: docker build --file packaging/Dockerfile --tag leasehold .
FROM debian:12-slim

RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 65532 -g 65532 /var/lib/leasehold /var/cache/leasehold
COPY leasehold workerd /usr/local/bin/

ENV LEASEHOLD_CACHE=/var/cache/leasehold
USER 65532:65532
EXPOSE 8787 8788
ENTRYPOINT ["leasehold"]
CMD ["node"]
