//! `--verify`, `--no-verify` and their variables.

use clap::builder::BoolishValueParser;
use clap::{Arg, ArgAction, ArgMatches, Command};

/// What the user has said, for [`relay_net::Client::verifying`]. clap cannot derive it, since either flag must beat the
/// other's variable.
#[derive(Clone, Copy)]
pub struct VerifyFlags(pub Option<bool>);

impl clap::Args for VerifyFlags {
    fn augment_args(command: Command) -> Command {
        let flag = |name: &'static str, variable: &'static str| {
            Arg::new(name)
                .long(name)
                .env(variable)
                .action(ArgAction::SetTrue)
                .value_parser(BoolishValueParser::new())
        };
        let on = flag("verify", "RELAY_VERIFY").help(
            "Compute every block twice, on different peers, and deliver a token only once both agree \
             [default: in a public swarm, every block that has a second holder]",
        );
        let off = flag("no-verify", "RELAY_NO_VERIFY")
            .help("Compute all only once, so that any peer of the chain can change the answer");
        command.args([on, off])
    }

    fn augment_args_for_update(command: Command) -> Command {
        VerifyFlags::augment_args(command)
    }
}

impl clap::FromArgMatches for VerifyFlags {
    /// A flag beats a variable, and the later of two flags the earlier. Of two variables, the one that verifies wins.
    fn from_arg_matches(matches: &ArgMatches) -> Result<VerifyFlags, clap::Error> {
        use clap::parser::ValueSource::{CommandLine, EnvVariable};

        let is_from = |name, source| matches.value_source(name) == Some(source);
        let flags = ["verify", "no-verify"].into_iter().filter(|&name| is_from(name, CommandLine));
        let by_flag = flags.max_by_key(|name| matches.index_of(name)).map(|name| name == "verify");
        let by_variable = is_from("verify", EnvVariable).then(|| matches.get_flag("verify"));
        Ok(VerifyFlags(by_flag.or(by_variable).or(matches.get_flag("no-verify").then_some(false))))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        VerifyFlags::from_arg_matches(matches).map(|flags| *self = flags)
    }
}
