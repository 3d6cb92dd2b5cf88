# Build it in an unpacked tarball: docker build -f deploy/Dockerfile -t baton .
FROM eclipse-temurin:25-jdk

COPY . /opt/baton
ENV PATH=/opt/baton/bin:$PATH

# Training lets each node start with its classes loaded and its hot methods known.
RUN baton train && install -d -o 10001 -g 10001 -m 700 /var/lib/baton

USER 10001:10001
ENV BATON_CFG_DATA_DIR=/var/lib/baton
VOLUME /var/lib/baton
EXPOSE 9092 9192 9292

# On SIGTERM a node first hands its work to others, for up to 25 s. So run it with --stop-timeout 40.
ENTRYPOINT ["baton"]
CMD ["node"]
