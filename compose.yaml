# A small swarm on one machine, with its dashboard at http://127.0.0.1:8080:
#
#   docker compose up                                # random weights
#   MODEL=/models/model.gguf docker compose up       # a file in ./models
#
# A swarm is bound to its model, so `docker compose down --volumes` comes between two.

x-relay: &relay
  build: .
  restart: on-failure

services:
  founder:
    <<: *relay
    command: serve --span 0 --model ${MODEL:-seeded:96}
    volumes: [./models:/models:ro]
  peer:
    <<: *relay
    command: serve --join founder:4001 --memory ${MEMORY:-200MB}
    depends_on: [founder]
    deploy: { replicas: 4 }
  gateway:
    <<: *relay
    command: gateway --join founder:4001 --http 0.0.0.0:8080 --allow-host localhost
    depends_on: [founder]
    ports: ["127.0.0.1:8080:8080"]
