# UNTESTED: there was no Docker engine where this was written.
#
#   ./kestrel dist && docker build -t kestrel -f deploy/Dockerfile dist
#
# Configure the node with KESTREL_* variables; compose.yml shows which.
FROM eclipse-temurin:25-jre

RUN groupadd --gid 10001 kestrel && useradd --system --uid 10001 --gid 10001 kestrel && \
    install -d -o kestrel -m 700 /var/lib/kestrel
COPY kestrel /opt/kestrel/
COPY lib /opt/kestrel/lib
# Makes the ahead-of-time cache, unless the one in lib fits this image's JDK.
RUN /opt/kestrel/kestrel train

# By number, since Kubernetes cannot tell from a name that it is not root.
USER 10001:10001
ENV PATH=/opt/kestrel:$PATH KESTREL_DATA=/var/lib/kestrel
VOLUME /var/lib/kestrel
EXPOSE 50051 50052 50053
ENTRYPOINT ["kestrel"]
CMD ["node"]
