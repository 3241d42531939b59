-- As 2f8ca06c and the releases before it made them.
CREATE TABLE IF NOT EXISTS kestrel_view_versions (
    view_name VARCHAR(64) NOT NULL,
    view_version INTEGER NOT NULL,
    stage VARCHAR(16) NOT NULL,
    fingerprint VARCHAR(64) NOT NULL,
    table_names VARCHAR(4000) NOT NULL,
    PRIMARY KEY (view_name, view_version));
CREATE TABLE IF NOT EXISTS kestrel_view_checkpoints (
    view_name VARCHAR(64) NOT NULL,
    view_version INTEGER NOT NULL,
    partition_number INTEGER NOT NULL,
    log_position BIGINT NOT NULL,
    history_id VARCHAR(36),
    owner_id VARCHAR(32),
    retired BOOLEAN NOT NULL,
    failure VARCHAR(1024),
    PRIMARY KEY (view_name, view_version, partition_number));
CREATE TABLE IF NOT EXISTS kestrel_view_leases (
    view_name VARCHAR(64) NOT NULL,
    instance_id VARCHAR(32) NOT NULL,
    view_version INTEGER NOT NULL,
    expires_millis BIGINT NOT NULL,
    PRIMARY KEY (view_name, instance_id));
CREATE TABLE IF NOT EXISTS kestrel_view_parked (
    view_name VARCHAR(64) NOT NULL,
    view_version INTEGER NOT NULL,
    log_position BIGINT NOT NULL,
    partition_number INTEGER NOT NULL,
    order_tag VARCHAR(1024),
    failure VARCHAR(1024),
    PRIMARY KEY (view_name, view_version, log_position));
CREATE TABLE seats_v1 (seat VARCHAR PRIMARY KEY, steps VARCHAR);
CREATE VIEW seats AS SELECT * FROM seats_v1;
INSERT INTO seats_v1 VALUES ('A', '1');
