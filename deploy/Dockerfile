# Build from the repository root: docker build -f deploy/Dockerfile -t lattice:0.5.0 .
FROM node:22-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends maven openjdk-17-jdk-headless
WORKDIR /source
COPY . .
RUN scripts/build.sh

FROM eclipse-temurin:25-jre
COPY --from=build /source/lattice /opt/lattice/
COPY --from=build /source/conf /opt/lattice/conf
COPY --from=build /source/lib /opt/lattice/lib
RUN /opt/lattice/lattice create-aot-cache
# A named volume inherits the owner of its mount point.
RUN install -d -o 10001 -g 10001 /data
USER 10001:10001
ENTRYPOINT ["/opt/lattice/lattice"]
