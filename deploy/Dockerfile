# Build it from the archive that bin/build-distribution writes:
#   docker build --file deploy/Dockerfile --tag ltq "$(dirname "$(bin/build-distribution target/image)")"
FROM eclipse-temurin:25-jre

ADD ltq-*.tar.gz /opt/
RUN mv /opt/ltq-* /opt/ltq \
    && ln -s /opt/ltq/bin/ltq /usr/local/bin/ltq \
    && install -d -o 10001 -g 10001 -m 700 /var/lib/ltq

USER 10001:10001
EXPOSE 8080
ENTRYPOINT ["ltq"]
