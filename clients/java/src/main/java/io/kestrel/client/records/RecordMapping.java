package io.kestrel.client.records;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The type and the tags of one record's events. */
record RecordMapping<E>(Class<? extends E> record, String type, List<TagMapping> tags) {
    static <E> RecordMapping<E> of(Class<? extends E> record) {
        EventType named = record.getAnnotation(EventType.class);
        List<TagMapping> tags = Arrays.stream(record.getRecordComponents())
                .filter(component -> component.isAnnotationPresent(EventTag.class))
                .map(TagMapping::new)
                .toList();
        return new RecordMapping<>(record, named == null ? record.getSimpleName() : named.value(), tags);
    }

    List<String> tagsOf(Object event) {
        List<String> all = new ArrayList<>(tags.size());
        for (TagMapping tag : tags) tag.addTo(all, event);
        return all;
    }

    boolean canCarry(String tag) {
        return tags.stream().anyMatch(mapping -> tag.startsWith(mapping.prefix()));
    }

    @Override
    public String toString() {
        return type + tags.stream().map(TagMapping::prefix).toList();
    }
}
