package io.kestrel.model;

/**
 * An operator's word to a cluster that cannot commit. Once a majority of the voters counts or has been given such a
 * word, they go on in a new history.
 *
 * @param all whether it is for every voter that is running, or only for the one that is asked
 */
public record Vouch(Word word, boolean all) {
    public static final Vouch PLAIN = new Vouch(Word.DISK_IS_CURRENT, false);
    public static final Vouch ACCEPTING_LOSS = new Vouch(Word.ACCEPT_LOSS, false);

    public enum Word {
        /** The disk holds all that its node ever acknowledged. */
        DISK_IS_CURRENT,
        /** Whatever the running voters lack is given up. */
        ACCEPT_LOSS,
        /** Likewise, and the voters that are away will never serve again, so readers may carry on. */
        ACCEPT_LOSS_OF_DEAD_PARENT;

        public boolean acceptsLoss() {
            return this != DISK_IS_CURRENT;
        }
    }

    /** From the flags of a request. */
    public static Vouch of(boolean acceptLoss, boolean parentDead, boolean all) {
        if (parentDead && !acceptLoss) {
            throw InvalidRequestException.malformed(
                    "parentDead", "goes only with accepting a loss. Readers carry on after a plain vouch in any case");
        }
        return new Vouch(
                parentDead ? Word.ACCEPT_LOSS_OF_DEAD_PARENT : acceptLoss ? Word.ACCEPT_LOSS : Word.DISK_IS_CURRENT,
                all);
    }

    public boolean declaresParentDead() {
        return word == Word.ACCEPT_LOSS_OF_DEAD_PARENT;
    }
}
