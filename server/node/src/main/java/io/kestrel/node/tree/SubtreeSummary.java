package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of the tree, summed up in a message whose size does not depend on it.
 *
 * @param replicas how many read replicas it holds
 * @param sample a few of them that are ready, at random, with one of each zone
 * @param vacancy one of its shallowest
 * @param vacancyByZone the same within each zone
 */
record SubtreeSummary(
        long replicas, List<Member> sample, @Nullable Vacancy vacancy, Map<String, Vacancy> vacancyByZone) {
    static final int SAMPLE_SIZE = 8;

    SubtreeSummary(long replicas, List<Member> sample, @Nullable Vacancy vacancy) {
        this(replicas, sample, vacancy, Map.of());
    }

    static SubtreeSummary merge(Collection<SubtreeSummary> subtrees, RandomGenerator random) {
        record SampledReplica(Member member, double draw) {}
        List<SampledReplica> tickets = new ArrayList<>();
        List<Vacancy> vacancies = new ArrayList<>();
        List<Map.Entry<String, Vacancy>> inZones = new ArrayList<>();
        long replicas = 0;
        for (SubtreeSummary subtree : subtrees) {
            replicas += subtree.replicas;
            if (subtree.vacancy != null) vacancies.add(subtree.vacancy);
            inZones.addAll(subtree.vacancyByZone.entrySet());
            // Each member of a sample stands for several replicas, and is drawn with that weight.
            double weight = (double) subtree.replicas / subtree.sample.size();
            for (Member member : subtree.sample)
                tickets.add(new SampledReplica(member, random.nextExponential() / weight));
        }
        Collections.shuffle(vacancies, random);
        Collections.shuffle(inZones, random);
        List<Member> drawn = tickets.stream()
                .sorted(Comparator.comparingDouble(SampledReplica::draw))
                .map(SampledReplica::member)
                .toList();
        Set<String> zones = new HashSet<>();
        List<Member> sample = Stream.concat(drawn.stream().filter(member -> zones.add(member.zone())), drawn.stream())
                .distinct()
                .limit(SAMPLE_SIZE)
                .toList();
        Comparator<Vacancy> byDepth = Comparator.comparingInt(Vacancy::depth);
        return new SubtreeSummary(
                replicas,
                sample,
                vacancies.stream().min(byDepth).orElse(null),
                inZones.stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, Map.Entry::getValue, BinaryOperator.minBy(byDepth))));
    }

    SubtreeSummary withVacancy(@Nullable Vacancy other) {
        return new SubtreeSummary(replicas, sample, other, vacancyByZone);
    }

    SubtreeSummary withoutVacancies() {
        return new SubtreeSummary(replicas, sample, null);
    }

    void writeTo(Encoder out) {
        TreeCodec.list(out.number(replicas), sample, TreeCodec::member);
        TreeCodec.optional(out, vacancy, Vacancy::writeTo);
    }

    static SubtreeSummary readFrom(Decoder in) {
        return new SubtreeSummary(
                in.number(), TreeCodec.list(in, Decoder::member), in.flag() ? Vacancy.readFrom(in) : null);
    }

    /** Zones go at the end of a message. */
    void writeZonesTo(Encoder out) {
        sample.forEach(member -> out.text(member.zone()));
        TreeCodec.list(
                out,
                List.copyOf(vacancyByZone.entrySet()),
                (each, _) -> each.getValue().writeTo(out.text(each.getKey())));
    }

    SubtreeSummary withZonesFrom(Decoder in) {
        List<Member> placed = TreeCodec.withZones(sample, in);
        Map<String, Vacancy> vacancies = new HashMap<>();
        for (long left = in.number(); left > 0; left--) vacancies.put(in.name(), Vacancy.readFrom(in));
        return new SubtreeSummary(replicas, placed, vacancy, vacancies);
    }
}
