-- Per-tag locks: the fastest of the designs in journal/paths/spikes/peers that keeps its p99 under 50 ms. It promises
-- less than Kestrel does, since positions have gaps and commit out of order, and there are no idempotency keys.

CREATE TABLE events (position bigint PRIMARY KEY, tags text[] NOT NULL, data bytea NOT NULL);

-- `nth` numbers the events of a tag that has a rule, so a count is one index probe.
CREATE TABLE event_tags (tag text, position bigint, nth int, PRIMARY KEY (tag, position) INCLUDE (nth));

CREATE SEQUENCE positions;

CREATE FUNCTION latest(wanted text) RETURNS TABLE (pos bigint, nth int) LANGUAGE sql STABLE AS $$
  SELECT position, nth FROM event_tags WHERE tag = wanted ORDER BY position DESC LIMIT 1
$$;

-- Returns the new position, or 0 on a conflict. The caller passes the last position it saw for each ruled tag, and
-- always lists the seat before the fan, which is a consistent lock order.
CREATE FUNCTION append(ruled text[], nths int[], afters bigint[], show text, payload bytea)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE pos bigint;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtextextended(tag, 0)) FROM unnest(ruled) tag;
  IF EXISTS (SELECT FROM unnest(ruled, afters) t (tag, after), latest(tag) l WHERE l.pos > after) THEN
    RETURN 0;
  END IF;
  pos := nextval('positions');
  INSERT INTO events VALUES (pos, ruled || show, payload);
  INSERT INTO event_tags SELECT tag, pos, nth FROM unnest(ruled || show, nths) t (tag, nth);
  RETURN pos;
END $$;
