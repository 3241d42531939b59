package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A part of the tree, summed up in a message whose size does not depend on it.
 *
 * @param replicas how many read replicas it holds
 * @param sample a few of them that are ready, each as likely as any other
 * @param vacancy one of its shallowest
 */
record SubtreeSummary(
        long replicas, List<Member> sample, @Nullable Vacancy vacancy) {
    static final int SAMPLE_SIZE = 8;

    static SubtreeSummary merge(Collection<SubtreeSummary> subtrees, RandomGenerator random) {
        record SampledReplica(Member member, double draw) {}
        List<SampledReplica> tickets = new ArrayList<>();
        List<Vacancy> vacancies = new ArrayList<>();
        long replicas = 0;
        for (SubtreeSummary subtree : subtrees) {
            replicas += subtree.replicas;
            if (subtree.vacancy != null) vacancies.add(subtree.vacancy);
            // Each member of a sample stands for several replicas, and is drawn with that weight.
            double weight = (double) subtree.replicas / subtree.sample.size();
            for (Member member : subtree.sample)
                tickets.add(new SampledReplica(member, random.nextExponential() / weight));
        }
        Collections.shuffle(vacancies, random);
        List<Member> sample = tickets.stream()
                .sorted(Comparator.comparingDouble(SampledReplica::draw))
                .map(SampledReplica::member)
                .distinct()
                .limit(SAMPLE_SIZE)
                .toList();
        return new SubtreeSummary(
                replicas,
                sample,
                vacancies.stream().min(Comparator.comparingInt(Vacancy::depth)).orElse(null));
    }

    SubtreeSummary withVacancy(@Nullable Vacancy other) {
        return new SubtreeSummary(replicas, sample, other);
    }

    void writeTo(Encoder out) {
        TreeCodec.list(out.number(replicas), sample, TreeCodec::member);
        TreeCodec.optional(out, vacancy, Vacancy::writeTo);
    }

    static SubtreeSummary readFrom(Decoder in) {
        return new SubtreeSummary(
                in.number(), TreeCodec.list(in, Decoder::member), in.flag() ? Vacancy.readFrom(in) : null);
    }
}
